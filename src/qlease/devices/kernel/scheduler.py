"""The controller's kernel. Its results depend only on its seed and on the calls that it gets."""

from collections.abc import Callable, Sequence
from typing import Final, NamedTuple

import numpy as np

from qlease.devices.kernel import scheduling
from qlease.devices.kernel.hardware import MAX_DURATION_NS, configure_links
from qlease.devices.kernel.loading import RunTables, convert_swapping
from qlease.devices.kernel.memory import RECORDS_PER_STEP, KernelMemory
from qlease.devices.kernel.random_numbers import compute_stream_state
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.model.settings import Settings
from qlease.model.steps import Steps, process_slices, run_steps
from qlease.model.testbed import Testbed
from qlease.protocol.reports import Lease, RandomStreams

# One event can send a bit to many operations. The output stops growing here, so sending it takes a few milliseconds.
_MAX_GROWING_STEP_COUNT: Final = 4096


class Schedule(NamedTuple):
    """`HERALD_ROW`, `STEP`, `LOCAL_ROW`, `SLOT_ROW` and `PERIOD_ROW` records."""

    heralds: Records
    steps: Records
    locals: Records
    slots: Records
    periods: Records


class Scheduler:
    """All arguments and results are in network time. Runs are identified by their numbers."""

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        processor_workers: Sequence[int],
        seed: int,
        is_tracing: bool = False,
    ) -> None:
        self._settings = settings
        self._memory = KernelMemory(testbed, processor_workers, seed)
        self._counters = self._memory.counters
        self._counters.is_tracing = is_tracing
        configure_links(self._memory.tables, testbed, settings)
        # By run, the links with a pool for it.
        self._pool_links: dict[int, Records] = {}
        # By run that books routes, its links.
        self._booked_links: dict[int, Records] = {}
        self._streams: dict[int, RandomStreams] = {}
        self._indices: dict[int, int] = {}
        self._next_ns = NEVER_NS
        # The sum of the pauses, which every time of the last `advance` includes. A record's field is slow to read.
        self.pause_ns = 0

    @property
    def next_event_ns(self) -> int:
        return NEVER_NS if self._next_ns == NEVER_NS else self._next_ns + self.pause_ns

    @property
    def time_ns(self) -> int:
        """No event and no input takes effect before this time."""
        return int(self._counters["now_ns"]) + self.pause_ns

    def skip_idle_time(self, time_ns: int) -> None:
        """Move `time_ns` forward to the argument, or to the next event if that is earlier."""
        self._counters["now_ns"] = max(self.time_ns, min(time_ns, self.next_event_ns)) - self.pause_ns

    def start_run(self, tables: RunTables, lease: Lease, time_ns: int) -> int:
        """Start at `time_ns`, or after the events that have already run. Return that time."""
        start_ns = run_steps(self.load_run(tables, lease.run, lambda: time_ns))
        self.set_lease(lease, time_ns)
        return start_ns

    def load_run(self, tables: RunTables, number: int, get_time_ns: Callable[[], int]) -> Steps[int]:
        """Like `start_run`, but no operation starts before `set_lease`. Each step uses the present `get_time_ns()`."""
        memory = self._memory
        group_size = tables.streams.group_size if tables.streams else 1 if tables.has_barriers else tables.executions
        self._indices[number] = run = memory.create_run(
            number=number,
            operation_count=tables.operation_count,
            executions=tables.executions,
            execution_path_ns=tables.execution_path_ns,
            defers_corrections=tables.defers_corrections,
            has_barriers=tables.has_barriers,
            group_operation_count=group_size * tables.operation_count,
            **convert_swapping(tables.swapping),
            max_age_ns=int(self._counters["max_age_ns"])
            if tables.max_age_ns is None
            else min(tables.max_age_ns, MAX_DURATION_NS),
            row_count=len(tables.rows),
            frame_node_count=len(tables.frame_nodes),
        )
        if tables.streams is not None:
            self._streams[run] = tables.streams
        for field, array_name, content in (
            ("first_row", "rows", tables.rows),
            ("first_edge", "edges", tables.edges),
            ("first_route", "routes", tables.routes),
            ("first_stop", "stops", tables.stops),
            ("first_frame_node", "frame_nodes", tables.frame_nodes),
            ("first_frame_edge", "edges", tables.frame_edges),
        ):
            if len(content):
                offset = yield from memory.store_segment(run, array_name, content)
                memory.tables.runs[field][run] = offset
        # `stop_run` may follow any step, and empties the queues of this many routes from `first_route` on.
        memory.tables.runs["route_count"][run] = len(tables.routes)
        memory.allow_hop_count(int(tables.routes["hop_count"].max(initial=1)), tables.swapping.quality is not None)

        def add_inputs(selected: slice) -> None:
            inputs, time_ns = tables.inputs[selected], self._convert_input_time(get_time_ns())
            while len(inputs := inputs[scheduling.add_initial_inputs(memory.tables, run, inputs, time_ns) :]):
                memory.provide_headroom()
            self._update_next_event()

        yield from process_slices(len(tables.inputs), RECORDS_PER_STEP, add_inputs)
        start_ns = self._convert_input_time(get_time_ns())
        if tables.routes["hop_count"].max(initial=1) > 1 or tables.swapping.quality is not None:
            self._booked_links[run] = tables.stops["link"][tables.stops["link"] >= 0]
            self._reset_booking_turns(run)
        if self._settings.is_pooling:
            self._pool_links[run] = np.setdiff1d(tables.stops["link"], [-1]).astype(np.int64)
            self._change_pools(run, self._pool_links[run], 1, start_ns)
        return start_ns + self.pause_ns

    def set_lease(self, lease: Lease, time_ns: int) -> None:
        """The operations that only this lease covers start at `time_ns` or later."""
        run, time_ns = self._indices[lease.run], self._convert_input_time(time_ns)
        if run in self._booked_links and self._is_barrier(run, lease.rank_limit):
            self._reset_booking_turns(run)
        if run in self._pool_links and self._is_barrier(run, lease.rank_limit):
            self._empty_pools(run, time_ns)
        if run in self._streams:
            self._start_stream_at_barrier(run, lease.rank_limit)
        scheduling.extend_lease(self._memory.tables, run, lease.rank_limit, lease.delay_allowance_ns, time_ns)
        self._update_next_event()

    def stop_run(self, number: int) -> None:
        """A run that `load_run` has not reached is ignored."""
        if (run := self._indices.pop(number, None)) is None:
            return
        while not scheduling.clear_run(self._memory.tables, run):
            self._memory.provide_headroom()
        if run in self._pool_links:
            self._change_pools(run, self._pool_links.pop(run), -1, 0)
        self._booked_links.pop(run, None)
        self._streams.pop(run, None)
        self._memory.free_run(run)
        self._update_next_event()

    def pause_until(self, time_ns: int) -> int:
        """Pause the testbed so that no event precedes `time_ns`. Return the duration of that pause."""
        if pause_ns := max(time_ns - self.next_event_ns, 0):
            self._pause_kernel(pause_ns)
        return pause_ns

    def advance(self, earliest_ns: int, horizon_ns: int, max_event_count: int) -> int:
        """Run events up to `horizon_ns`. Return the pause of the testbed that delays the first to `earliest_ns`."""
        pause_ns = self.pause_until(earliest_ns)
        self._counters["horizon_ns"] = horizon_ns - self.pause_ns
        # A return for lack of space restarts the count, which the growth of the arrays makes rare.
        for _ in range(2):
            self._next_ns = int(scheduling.run_events(self._memory.tables, max_event_count))
            if self.next_event_ns > horizon_ns or self._counters["step_count"] >= _MAX_GROWING_STEP_COUNT:
                break
            self._memory.provide_headroom()
        return pause_ns

    def take_event_count(self) -> int:
        """Return the number of events and tasks since the last call."""
        count, self._counters["event_count"] = int(self._counters["event_count"]), 0
        return count

    def take_schedule(self) -> Schedule:
        return Schedule(*map(self._memory.take_output, Schedule._fields))

    def take_faulted_runs(self) -> list[int]:
        """Return the runs that have used up the pair IDs of an operation. No event runs until they are stopped."""
        if not self._counters["fault_count"]:
            return []
        self._counters.fault_count, runs = 0, self._memory.tables.runs
        return [number for number, run in self._indices.items() if runs[run].is_faulted]

    def get_fidelity_sum(self, number: int) -> float:
        """Return the sum over the remote operations so far of a run with a `PairQuality`."""
        return float(self._memory.tables.runs[self._indices[number]].fidelity_sum)

    def list_busy_runs(self, time_ns: int) -> list[int]:
        """Return the runs with a local operation that ends after `time_ns`."""
        runs = self._memory.tables.runs
        numbers = runs["number"][runs["busy_until_ns"] + self.pause_ns > time_ns].tolist()
        return [number for number in numbers if number in self._indices]

    def count_heralds(self) -> dict[int, int]:
        """Return the heralds of each link that has had any."""
        return _index_nonzero_values(self._memory.tables.generators["herald_count"])

    def count_occupied_slots(self) -> dict[int, int]:
        """Return, by processor with any, the slots that are lent to a link or hold a half."""
        processors = self._memory.tables.processors
        return _index_nonzero_values(processors["slot_count"] - processors["free_count"])

    def _pause_kernel(self, duration_ns: int) -> None:
        self._counters["pause_ns"] = self.pause_ns = self.pause_ns + duration_ns

    def _start_stream_at_barrier(self, run: int, rank_limit: int) -> None:
        runs = self._memory.tables.runs
        streams, size = self._streams[run], int(runs["group_operation_count"][run])
        if (group := (rank_limit - 1) // size) > (int(runs["rank_limit"][run]) - 1) // size:
            state = compute_stream_state(streams, group * streams.group_size)
            runs["first_random_state"][run], runs["second_random_state"][run] = state

    def _is_barrier(self, run: int, rank_limit: int) -> bool:
        """Return whether a lease up to `rank_limit` starts a later execution behind a barrier."""
        runs = self._memory.tables.runs
        old_limit = runs["rank_limit"][run]
        is_boundary = 0 < old_limit < rank_limit and old_limit % runs["operation_count"][run] == 0
        return bool(runs["has_barriers"][run] and is_boundary)

    def _reset_booking_turns(self, run: int) -> None:
        """Keep earlier executions and programs from deciding which gate goes first on the run's idle links."""
        links, indices = self._memory.tables.links, self._booked_links[run]
        links["booking_turn"][indices[links["demand_count"][indices] + links["booked_count"][indices] == 0]] = 0

    def _empty_pools(self, run: int, time_ns: int) -> None:
        """Let each execution start without spares, as the first does. Older pairs would make it noisier."""
        self._memory.tables.runs["pool_start_ns"][run] = time_ns
        self._change_pools(run, self._pool_links[run], 0, time_ns)

    def _change_pools(self, run: int, links: Records, change: int, time_ns: int) -> None:
        while len(links):
            self._memory.provide_headroom()
            links = links[scheduling.change_pools(self._memory.tables, run, links, change, time_ns) :]

    def _convert_input_time(self, time_ns: int) -> int:
        return int(scheduling.convert_input_time(self._memory.tables, time_ns))

    def _update_next_event(self) -> None:
        self._next_ns = int(scheduling.run_events(self._memory.tables, 0))


def _index_nonzero_values(values: Records) -> dict[int, int]:
    indices = values.nonzero()[0]
    return dict(zip(indices.tolist(), values[indices].tolist(), strict=True))
