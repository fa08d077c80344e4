"""The controller's kernel. Its results depend only on its seed and on the calls that it gets."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from qlease.devices.kernel import scheduling
from qlease.devices.kernel.loading import RunFrame, RunGraph
from qlease.devices.kernel.memory import KernelMemory
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.model.part_graph import Role
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.reports import Lease, RunPlan

# The most by which slack may move an operation's deadline. It bounds how long the operation can be overtaken.
MAX_SLACK_NS: Final = 200 * MILLISECOND
# A booking is overdue if its deadline precedes that of a link's last booking by this many pair lifetimes.
OVERDUE_LIFETIME_COUNT: Final = 2.5


class Schedule(NamedTuple):
    """`HERALD_ROW`, `STEP`, `LOCAL_ROW` and `SLOT_ROW` records. Only `slots` has kernel time."""

    heralds: Records
    steps: Records
    locals: Records
    slots: Records


class Scheduler:
    """All arguments and results are in network time. Runs are identified by their numbers."""

    def __init__(self, testbed: Testbed, processor_workers: Sequence[int], seed: int, is_tracing: bool = False) -> None:
        self._testbed = testbed
        self._memory = KernelMemory(testbed, processor_workers, seed)
        self._counters = counters = self._memory.counters
        counters.is_tracing, counters.max_slack_ns = is_tracing, testbed.scale(MAX_SLACK_NS)
        counters.overdue_ns = round(OVERDUE_LIFETIME_COUNT * int(counters.max_age_ns))
        self._indices: dict[int, int] = {}
        self._next_ns = NEVER_NS

    @property
    def next_event_ns(self) -> int:
        return NEVER_NS if self._next_ns == NEVER_NS else self._next_ns + int(self._counters.pause_ns)

    def start_run(self, plan: RunPlan, lease: Lease, time_ns: int) -> None:
        """Start at `time_ns`, or after the events that have already run. `plan` has every part, and the frame."""
        memory, graph = self._memory, RunGraph(self._testbed, plan)
        self._indices[plan.run] = run = memory.create_run(
            number=plan.run,
            operation_count=plan.operation_count,
            executions=plan.executions,
            execution_path_ns=plan.execution_path_ns,
            defers_corrections=graph.defers_corrections,
            row_count=len(graph.rows),
            route_count=len(graph.routes),
        )
        inputs, offsets = graph.list_arrivals(), {}
        if plan.has_frame:
            frame = RunFrame(plan)
            graph.rows["frame_source"] = frame.sources[graph.rows["operation"]]
            # Only an operation that waits for the frame needs its times.
            is_waiting = np.append(graph.rows["roles"] & Role.APPLIES_FRAME > 0, False)
            if is_waiting.any():
                targets = graph.find_rows(frame.output_parts, frame.output_operations)
                nodes, edges = frame.build_tables(np.where(is_waiting[targets], targets, -1))
                offsets["first_frame_node"] = memory.store_segment(run, "frame_nodes", nodes)
                offsets["first_frame_edge"] = memory.store_segment(run, "edges", edges)
                offsets["frame_node_count"] = len(nodes)
                numbers, sources, _ = frame.list_committed_sources()
                inputs = np.concatenate((inputs, np.stack((numbers // plan.operation_count, ~sources), axis=1)))
        for name in ("row", "edge", "route", "stop"):
            offsets[f"first_{name}"] = memory.store_segment(run, f"{name}s", getattr(graph, f"{name}s"))
        for name, value in offsets.items():
            memory.tables.runs[run][name] = value
        memory.allow_hop_count(int(graph.routes["hop_count"].max(initial=1)))
        start_ns = self._convert_input_time(time_ns)
        while len(inputs):
            memory.provide_headroom()
            inputs = inputs[scheduling.add_initial_inputs(memory.tables, run, inputs, start_ns) :]
        self.set_lease(lease, time_ns)

    def set_lease(self, lease: Lease, time_ns: int) -> None:
        """The operations that only this lease covers start at `time_ns` or later."""
        run = self._indices[lease.run]
        record = self._memory.tables.runs[run]
        record.rank_limit, record.allowance_ns = lease.rank_limit, lease.delay_allowance_ns
        scheduling.extend_lease(self._memory.tables, run, self._convert_input_time(time_ns))
        self._update_next_event()

    def stop_run(self, number: int) -> None:
        run = self._indices.pop(number)
        while not scheduling.clear_run(self._memory.tables, run):
            self._memory.provide_headroom()
        self._memory.free_run(run)
        self._update_next_event()

    def advance(self, earliest_ns: int, horizon_ns: int, max_event_count: int) -> None:
        """Run events up to `horizon_ns`. If the first is before `earliest_ns`, the whole testbed pauses until then."""
        counters = self._counters
        counters.pause_ns += max(earliest_ns - self.next_event_ns, 0)
        counters.horizon_ns = horizon_ns - counters.pause_ns
        # A return for lack of space restarts the count, which the growth of the arrays makes rare.
        for _ in range(2):
            self._next_ns = int(scheduling.run_events(self._memory.tables, max_event_count))
            if self._next_ns > counters.horizon_ns:
                break
            self._memory.provide_headroom()

    def take_schedule(self) -> Schedule:
        return Schedule(*map(self._memory.take_output, Schedule._fields))

    def take_faulted_runs(self) -> list[int]:
        """Return the runs that have used up the pair IDs of an operation. No event runs until they are stopped."""
        if not self._counters.fault_count:
            return []
        self._counters.fault_count, runs = 0, self._memory.tables.runs
        return [number for number, run in self._indices.items() if runs[run].is_faulted]

    def list_busy_runs(self, time_ns: int) -> list[int]:
        """Return the runs with a local operation that ends after `time_ns`."""
        runs = self._memory.tables.runs
        numbers = runs["number"][runs["busy_until_ns"] + self._counters.pause_ns > time_ns].tolist()
        return [number for number in numbers if number in self._indices]

    def count_heralds(self) -> dict[int, int]:
        return dict(enumerate(self._memory.tables.links["herald_count"].tolist()))

    def count_occupied_slots(self) -> dict[int, int]:
        """Return, by processor, the slots that are lent to a link or hold a half."""
        processors = self._memory.tables.processors
        return dict(enumerate((processors["slot_count"] - processors["free_count"]).tolist()))

    def _convert_input_time(self, time_ns: int) -> int:
        """Return the kernel time at which an input takes effect. An idle kernel moves there at once."""
        counters = self._counters
        if not (counters.tasks or counters.events):
            counters.now_ns = max(counters.now_ns, time_ns - counters.pause_ns)
        return int(max(counters.now_ns, time_ns - counters.pause_ns))

    def _update_next_event(self) -> None:
        self._next_ns = int(scheduling.run_events(self._memory.tables, 0))
