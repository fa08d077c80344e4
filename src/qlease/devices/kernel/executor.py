"""An executor's kernel. It joins steps with messages, and leaves every verdict on real time to its caller."""

from collections.abc import Callable, Sequence

import numpy as np

from qlease.devices.kernel import execution
from qlease.devices.kernel import tables as records
from qlease.devices.kernel.memory import KernelMemory
from qlease.devices.kernel.run_frame import RunFrame
from qlease.devices.kernel.tables import Records
from qlease.model.steps import Steps
from qlease.model.testbed import Testbed
from qlease.protocol.reports import RunPlan

NO_STEPS = np.zeros(0, records.STEP)
NO_MESSAGES = np.zeros(0, records.MESSAGE)


class Executor:
    """Takes and returns `STEP` and `MESSAGE` records of started runs, which are identified by their numbers."""

    def __init__(self, testbed: Testbed, processor_workers: Sequence[int], seed: int) -> None:
        self._memory = KernelMemory(testbed, processor_workers, seed)
        self._indices: dict[int, int] = {}
        # By run that rebuilds its frame, `RunPlan.committed` and the number of its first operation.
        self._replaying_runs: dict[int, tuple[int, Records]] = {}
        self._sort_runs()

    @property
    def has_tasks(self) -> bool:
        """Whether `process_inputs` has left a part of a frame's evaluation to its next call."""
        return bool(self._memory.counters["tasks"])

    def start_run(self, plan: RunPlan, tracking_worker: int | None) -> None:
        self._indices[plan.run] = self._memory.create_run(
            number=plan.run, operation_count=plan.operation_count, tracking_worker=tracking_worker or 0
        )
        self._sort_runs()

    def load_frame(self, plan: RunPlan, process_messages: Callable[[Records], None]) -> Steps[None]:
        """Become the tracker of a started run. `process_messages` must pass its committed bits to `process_inputs`."""
        memory, run, frame = self._memory, self._indices[plan.run], RunFrame(plan)
        processors = np.array([*plan.placement.processors, -1])
        nodes, edges = yield from frame.build_tables(lambda parts, _: processors[parts])
        first_node = yield from memory.store_segment(run, "frame_nodes", nodes)
        first_edge = yield from memory.store_segment(run, "edges", edges)
        record = memory.tables.runs[run]
        record.first_frame_node, record.first_frame_edge, record.frame_node_count = first_node, first_edge, len(nodes)
        if plan.committed:
            committed = np.frombuffer(plan.committed + b"\0", np.uint8)
            self._replaying_runs[plan.run] = plan.first_execution * plan.operation_count, committed

        def replay_sources(numbers: Records, sources: Records, by_products: Records) -> None:
            replayed = np.zeros(len(numbers), records.MESSAGE)
            replayed["run"], replayed["kind"], replayed["count"] = plan.run, records.SOURCE_MESSAGE, 1
            replayed["number"], replayed["target"], replayed["value"] = numbers, sources, by_products
            process_messages(replayed)

        yield from frame.process_committed_sources(replay_sources)
        while plan.committed and self.has_tasks:
            yield
            process_messages(NO_MESSAGES)
        self._replaying_runs.pop(plan.run, None)

    def stop_run(self, number: int) -> None:
        run = self._indices.pop(number)
        self._replaying_runs.pop(number, None)
        execution.clear_run(self._memory.tables, run)
        self._memory.free_run(run)
        self._sort_runs()

    def mark_started(self, rows: Records) -> Records:
        """Return a mask of the rows whose run has started here."""
        is_started: Records = self._sorted_numbers[self._sorted_numbers.searchsorted(rows["run"])] == rows["run"]
        return is_started

    def process_inputs(self, steps: Records, messages: Records, now_ns: int) -> tuple[Records, Records]:
        """Return the steps that are now complete, and the messages to send. This sets the `bits` of `steps`."""
        memory, numbers = self._memory, steps["run"].copy()
        memory.counters["now_ns"] = now_ns
        if not execution.index_inputs(memory.tables, steps, messages, self._sorted_numbers, self._sorted_indices):
            raise ValueError("a step or a message names a processor, an operation or a frame node that does not exist")
        count = execution.process_inputs(memory.tables, steps, messages)
        while count <= len(steps) + len(messages):
            memory.provide_headroom()
            count += execution.process_inputs(memory.tables, steps[count:], messages[max(count - len(steps), 0) :])
        steps["run"], outputs = numbers, (memory.take_output("steps"), memory.take_output("messages"))
        for rows in outputs:
            rows["run"] = memory.tables.runs["number"][rows["run"]]
        completed, messages = outputs
        for number, (first_number, committed) in self._replaying_runs.items():
            is_committed = committed.take(messages["number"] - first_number, mode="clip") > 0
            messages = messages.compress(~is_committed | (messages["run"] != number))
        return completed, messages

    def list_open_steps(self) -> Records:
        """Return the steps that wait for a message."""
        tables = self._memory.tables
        steps = tables.open_steps.compress(tables.open_steps["run"] > 0)
        steps["run"] = tables.runs["number"][steps["run"]]
        return steps

    def _sort_runs(self) -> None:
        items = np.array([*sorted(self._indices.items()), (np.iinfo(np.int64).max, 0)])
        self._sorted_numbers, self._sorted_indices = items[:, 0].copy(), items[:, 1].copy()
