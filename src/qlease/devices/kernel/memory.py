"""Allocates a kernel's arrays, and grows them when it stops for lack of space."""

import functools
from collections.abc import Sequence
from typing import Any, Final

import numpy as np

from qlease.devices.kernel import tables as records
from qlease.devices.kernel.hardware import build_processors
from qlease.devices.kernel.joins import copy_joins, remove_stopped_joins
from qlease.devices.kernel.space import compute_headroom
from qlease.devices.kernel.tables import NEVER_NS, Records, Tables
from qlease.model.ranges import add_range
from qlease.model.steps import Steps, process_slices
from qlease.model.testbed import Testbed

# Filling this many records takes about 2 ms in memory that was never used.
RECORDS_PER_STEP: Final = 16_384
_BYTES_PER_STEP: Final = 1 << 20
_RANDOM_BATCH_LENGTH: Final = 8192
_MAX_SCANNED_ENTRIES_PER_JOIN: Final = 16
# Copying the segments of many runs would stall the worker, and zeroed pages take no memory until they are written.
_GROWTH_FACTOR: Final = 64
_MAX_GROWTH_BYTES: Final = 1 << 30
# By output, the counter of its length.
_OUTPUTS: Final = {
    name: f"{name[:-1]}_count" for name in ("heralds", "steps", "locals", "slots", "periods", "messages")
}
# By pool: the field that links its free records, and the counter with the first of them.
_POOLS: Final = {
    "nodes": ("sibling", "free_node"),
    "attempts": ("next_free", "free_attempt"),
    "open_steps": ("key", "free_step"),
}
_EMPTY_RUN: Final = dict.fromkeys(records.RUN.names or (), 0)
_SEGMENTED: Final = ("runs", "rows", "edges", "frame_nodes", "routes", "stops")


@functools.cache
def _get_opaque_type(size: int) -> np.dtype[Any]:
    return np.dtype(f"V{size}")


def view_bytes(array: Records) -> Records:
    """NumPy copies records field by field, and opaque items many times faster."""
    return array.view(_get_opaque_type(array.itemsize))


def copy_records(array: Records) -> Records:
    return view_bytes(array).copy().view(array.dtype)


def concatenate_arrays(contents: Sequence[memoryview], dtype: type) -> Steps[Records]:
    """Return the items of `contents`, which are views of bytes, as one writable array."""
    if (size := sum(map(len, contents))) <= _BYTES_PER_STEP:
        return np.frombuffer(bytearray().join(contents), dtype)
    joined, start, step_start = np.empty(size, np.uint8), 0, 0
    for content in contents:
        yield from _copy_bytes(np.frombuffer(content, np.uint8), joined[start : (start := start + len(content))])
        if start - step_start > _BYTES_PER_STEP:
            step_start = start
            yield
    return joined.view(dtype)


def _copy_bytes(source: Records, destination: Records) -> Steps[None]:
    return process_slices(len(source), _BYTES_PER_STEP, lambda part: np.copyto(destination[part], source[part]))


class KernelMemory:
    """An array of `tables` is replaced when it grows. `counters` is its one record of `COUNTERS`."""

    def __init__(self, testbed: Testbed, processor_workers: Sequence[int], seed: int) -> None:
        self._random = np.random.default_rng(seed)
        self._max_port_count = max(map(len, testbed.neighbors))
        self.tables = tables = Tables()
        tables.processors = build_processors(testbed, processor_workers)
        tables.randoms, tables.lent_periods = np.zeros(0), np.zeros(0, records.PERIOD_ROW)
        self.counters = self.tables.counters[0]
        # By array, as `ranges` describes: the unused indices. By run: the segments to free with it.
        self._free_ranges = {name: [1, NEVER_NS] for name in _SEGMENTED}
        self._segments: dict[int, list[tuple[str, int, int]]] = {}
        self._stopped_segments: list[tuple[str, int, int]] = []
        self._stopped_join_count = 0
        self._has_inputs = False
        self.allow_hop_count(1)

    def allow_hop_count(self, hop_count: int, needs_inputs: bool = False) -> None:
        """`inputs` takes no memory until a run needs it."""
        stop_count = self.tables.hops.shape[1]
        if hop_count >= stop_count or needs_inputs > self._has_inputs:
            self._has_inputs |= needs_inputs
            self._resize_hops(len(self.tables.hops), max(hop_count + 1, stop_count))
        hop_count, credit_count = self.tables.hops.shape[1] - 1, self.tables.credits.shape[1]
        self.counters["headroom"] = compute_headroom(hop_count, self._max_port_count, credit_count)

    def create_run(self, **fields: float) -> int:
        """Return the index of a new record of `runs`."""
        run = self._allocate("runs", 1)
        self._segments[run] = [("runs", run, run + 1)]
        values = _EMPTY_RUN | {"version": self.tables.runs["version"][run]} | fields
        self.tables.runs[run] = tuple(values.values())
        return run

    def store_segment(self, run: int, name: str, content: Records) -> Steps[int]:
        """Copy `content` to the array `name` until `free_run`, and return its offset."""
        if not len(content):
            return 0
        start = self._allocate(name, len(content))
        self._segments[run].append((name, start, start + len(content)))

        def copy_slice(selected: slice) -> None:
            # Another run may have replaced the array since the last step.
            view_bytes(getattr(self.tables, name))[start:][selected] = view_bytes(content)[selected]

        yield from process_slices(len(content), RECORDS_PER_STEP, copy_slice)
        return start

    def free_run(self, run: int) -> None:
        """A run with joins keeps its record until enough of those have gathered to pay for a pass over the table."""
        runs, (record_segment, *segments) = self.tables.runs, self._segments.pop(run)
        runs["number"][run], join_count = -1, runs["join_count"].item(run)
        (self._stopped_segments if join_count else segments).append(record_segment)
        self._stopped_join_count += join_count
        if self._stopped_join_count * _MAX_SCANNED_ENTRIES_PER_JOIN >= len(self.tables.joins):
            remove_stopped_joins(self.tables)
            segments, self._stopped_segments, self._stopped_join_count = segments + self._stopped_segments, [], 0
        for name, start, stop in segments:
            add_range(self._free_ranges[name], start, stop)

    def take_output(self, name: str) -> Records:
        """Return the rows of the output `name` since the last call."""
        counter = _OUTPUTS[name]
        rows: Records = getattr(self.tables, name)[: self.counters[counter]]
        if not len(rows):
            return rows
        taken = copy_records(rows)
        rows.view(np.uint8).fill(0)
        self.counters[counter] = 0
        return taken

    def provide_headroom(self) -> None:
        """Make `has_headroom` true."""
        counters, headroom = self.counters, int(self.counters["headroom"])
        for name, counter in _OUTPUTS.items():
            if counters[counter] + headroom > len(getattr(self.tables, name)):
                self._resize(name, 2 * (counters[counter] + headroom))
        for name, (_, counter) in _POOLS.items():
            if counters[f"{counter}_count"] < (headroom if name == "nodes" else 1):
                self._grow_pool(name, headroom)
        if 2 * (counters["join_count"] + headroom) > len(self.tables.joins):
            joins = np.zeros(4 << int(counters.join_count + headroom).bit_length() - 1, records.JOIN)
            copy_joins(self.tables.joins, joins)
            self.tables.joins = joins
        if counters["random_index"] + headroom > len(self.tables.randoms):
            # The unused numbers stay first, so no result depends on when the arrays grew.
            unused, drawn = (
                self.tables.randoms[counters.random_index :],
                self._random.random(_RANDOM_BATCH_LENGTH + headroom),
            )
            self.tables.randoms, counters.random_index = np.concatenate((unused, drawn)), 0

    def _allocate(self, name: str, length: int) -> int:
        """Return the first free range that is long enough."""
        ranges = self._free_ranges[name]
        index = next(index for index in range(0, len(ranges), 2) if ranges[index + 1] - ranges[index] >= length)
        start = ranges[index]
        ranges[index] += length
        if ranges[index] == ranges[index + 1]:
            del ranges[index : index + 2]
        if start + length > len(getattr(self.tables, name)):
            max_growth = _MAX_GROWTH_BYTES // getattr(self.tables, name).itemsize
            self._resize(name, start + length + min(_GROWTH_FACTOR * (start + length), max_growth))
        return start

    def _grow_pool(self, name: str, min_count: int) -> None:
        field, counter = _POOLS[name]
        start = len(getattr(self.tables, name))
        stop = 2 * start + min_count
        self._resize(name, stop)
        if name == "attempts":
            self._resize_hops(stop, self.tables.hops.shape[1])
        getattr(self.tables, name)[field][start:] = np.append(np.arange(start + 1, stop), self.counters[counter])
        self.counters[counter] = start
        self.counters[f"{counter}_count"] += stop - start

    def _resize_hops(self, attempt_count: int, stop_count: int) -> None:
        self._resize("hops", attempt_count, stop_count)
        if self._has_inputs:
            self._resize("inputs", attempt_count, stop_count * records.INPUTS_PER_HOP)

    def _resize(self, name: str, *shape: int) -> None:
        old = getattr(self.tables, name)
        new: Any = np.zeros(shape, old.dtype)
        view_bytes(new)[tuple(map(slice, old.shape))] = view_bytes(old)
        setattr(self.tables, name, new)
