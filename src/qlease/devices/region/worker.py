"""The worker of `engine=kernel`. The controller has a channel to each executor, and executors have no other."""

import functools
from collections.abc import Collection, Sequence
from functools import partial
from typing import Any, Final

import numpy as np

from qlease.devices.channel import Channel, Handlers
from qlease.devices.events import NEVER_NS
from qlease.devices.host import Run
from qlease.devices.kernel import execution, joins, scheduling
from qlease.devices.kernel.executor import NO_MESSAGES, NO_STEPS
from qlease.devices.kernel.memory import KernelMemory
from qlease.devices.messages import LinkMessage, MessageRows, RelayMessage, RunReady, SchedulePart
from qlease.devices.region.control import Controller
from qlease.devices.region.processing import StepProcessor
from qlease.devices.turns import INITIAL_WAIT_NS, compute_turn_interval_ns
from qlease.devices.worker_shell import WorkerShell
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.protocol.layout import get_worker_name
from qlease.protocol.reports import RunPlan

# The controller computes the schedule in this many pieces per lookahead.
TICKS_PER_LOOKAHEAD: Final = 8
# On its way to a processor that waits for it, a bit can be held for a tick by this many senders and relays.
_HOLD_COUNT: Final = 5


@functools.cache
def compile_kernels() -> None:
    """Call each entry point once, with nothing to do."""
    memory = KernelMemory(Testbed(TestbedSpec(1, ())), [0], 0)
    memory.provide_headroom()
    scheduling.add_initial_inputs(memory.tables, 0, np.zeros((0, 2), np.int64), 0)
    scheduling.extend_lease(memory.tables, 0, 0)
    scheduling.run_events(memory.tables, 0)
    scheduling.clear_run(memory.tables, 0)
    execution.process_inputs(memory.tables, NO_STEPS, NO_MESSAGES)
    execution.clear_run(memory.tables, 0)
    joins.remove_stopped_joins(memory.tables)


class KernelWorker(WorkerShell):
    def _build_devices(self) -> tuple[dict[int, Channel], Collection[int]]:
        layout, host = self._layout, self._host
        assert layout.controller is not None
        self._controller_index = layout.controller
        processors = [index for index, worker in enumerate(layout.processor_workers) if worker == self._index]
        self._processor = StepProcessor(host, self._index) if processors else None
        self._controller = Controller(host, self._send_message) if self._index == layout.controller else None
        peers = sorted(set(layout.processor_workers) - {self._index}) if self._controller else [layout.controller]
        channels = {peer: self._build_channel(peer) for peer in peers}
        return channels, range(len(layout.processor_workers)) if self._controller else processors

    def _build_channel(self, peer: int) -> Channel:
        handle_message = partial(self._handle_channel_message, peer)
        handlers: Handlers = {RunReady: handle_message, SchedulePart: handle_message}
        clocks = (self._timeline, self._events, self._pacing)
        name, handle_reset = get_worker_name(peer), partial(self._handle_peer_start, peer)
        return Channel(self._environment, *clocks, self._incarnation, name, {0: handlers}, handle_reset)

    def _send_message(self, worker: int, message: LinkMessage) -> None:
        if worker == self._index:
            self._handle_channel_message(worker, message)
        else:
            self._channels_by_worker[worker].outbox.append(message)

    def _handle_channel_message(self, sender: int, message: Any) -> None:
        if isinstance(message, SchedulePart) and self._processor:
            self._processor.add_schedule(message)
        elif message.run not in self._host.runs:
            self._host.defer(message.run, partial(self._handle_channel_message, sender, message))
        elif self._controller:
            self._controller.record_ready(message.run, sender)

    def _handle_peer_start(self, peer: int, lost_messages: list[LinkMessage]) -> None:
        """A shard can start a run with a new controller before this worker hears from that."""
        if self._controller:
            self._controller.fault_runs(peer)
        else:
            for number in self._host.runs:
                self._send_message(peer, RunReady(0, 0, 0, number))

    def _run_devices(self) -> None:
        self._events.read_clock()
        if self._controller:
            self._controller.advance()
        if self._processor:
            self._processor.advance()

    def _get_next_due_ns(self) -> int:
        if self._controller is None:
            return NEVER_NS
        return self._controller.get_next_due_ns() + self._events.lookahead_ns // TICKS_PER_LOOKAHEAD

    def _choose_turn_interval_ns(self, busy_fraction: float) -> int:
        return compute_turn_interval_ns([INITIAL_WAIT_NS], busy_fraction)

    def _check_devices(self) -> None:
        if self._controller:
            self._update_lead(self._controller)
        if self._processor:
            self._processor.advance()
            self._processor.check_timeouts()

    def _update_lead(self, controller: Controller) -> None:
        pacing, heard_limit_ns = self._pacing, self._compute_heard_limit_ns()
        paths_ns = [channel.peer_path_ns for channel in self._channels if channel.contact_ns > heard_limit_ns]
        path_ns = max([pacing.path_ns, *paths_ns]) + _HOLD_COUNT * pacing.tick_ns + pacing.allowed_stall_ns
        controller.path_ns = min(path_ns, pacing.max_lookahead_ns // 2)
        # The other half is the stall of the controller that pauses nothing.
        self._events.adopt_lookahead(2 * controller.path_ns)

    def _handle_relay_messages(self, messages: Sequence[RelayMessage]) -> None:
        for message in messages:
            assert isinstance(message, MessageRows) and self._processor
            self._processor.add_messages(message.rows)

    def _start_devices(self, run: Run, plan: RunPlan) -> None:
        if self._controller:
            self._controller.add_run(plan)
        if self._processor:
            self._processor.start_run(run, plan)
            self._relay.open_paths({self._layout.processor_workers[processor] for processor in run.processors})
            self._send_message(self._controller_index, RunReady(0, 0, 0, run.number))

    def _stop_devices(self, run: Run) -> None:
        if self._controller:
            self._controller.stop_run(run.number)
        if self._processor:
            self._processor.stop_run(run.number)

    def _apply_lease(self, run: Run, is_extended: bool) -> None:
        if self._controller and run.is_active:
            self._controller.apply_lease(run)

    def _resume_devices(self) -> None:
        if self._controller:
            self._controller.resume_runs()

    def _count_heralds(self) -> dict[int, int]:
        return self._controller.scheduler.count_heralds() if self._controller else {}

    def _count_occupied_slots(self) -> dict[int, int]:
        return self._controller.scheduler.count_occupied_slots() if self._controller else {}

    def _list_busy_runs(self) -> list[int]:
        return self._controller.scheduler.list_busy_runs(self._events.real_ns) if self._controller else []
