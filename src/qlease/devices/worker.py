"""The worker of `engine=messages`, whose processors and link generators negotiate each pair with each other."""

from collections.abc import Collection, Sequence

import msgspec

from qlease.devices.backpressure import MAX_RANGE_NS
from qlease.devices.channel import Channel
from qlease.devices.feed_forward import FeedForward
from qlease.devices.frame_tracker import FrameTracker
from qlease.devices.host import Run
from qlease.devices.messages import RelayMessage
from qlease.devices.pooling.source import PoolSource
from qlease.devices.turns import compute_turn_interval_ns
from qlease.devices.wiring import Wiring
from qlease.devices.witness import HeraldWitness
from qlease.devices.worker_shell import MAX_TURN_NS, WorkerShell
from qlease.protocol.herald_copies import HeraldCopy
from qlease.protocol.node import Kind
from qlease.protocol.pooling import Reservation
from qlease.protocol.reports import RunPlan

_reservation_decoder = msgspec.msgpack.Decoder(list[Reservation])


class Worker(WorkerShell):
    def handle_message(self, sender: str, payload: bytes) -> None:
        super().handle_message(sender, payload)
        if payload[0] == Kind.RESERVATION:
            for reservation in _reservation_decoder.decode(payload[1:]):
                if isinstance(source := self._processors[reservation.processor].source, PoolSource):
                    source.accept_reservation(reservation)

    def _build_devices(self) -> tuple[dict[int, Channel], Collection[int]]:
        host = self._host
        self._wiring = wiring = Wiring(self._environment, host, self._policy, self._index, self._incarnation)
        self._processors = wiring.processors
        self._witness = HeraldWitness(host, wiring.channels)
        self._feed_forward = FeedForward(host, self._processors)
        link_ends = (end for link in wiring.generators for end in host.testbed.links[link].ends)
        return wiring.channels, {*self._processors, *link_ends}

    def _run_devices(self) -> None:
        self._events.run_due_events(MAX_TURN_NS + self._turn_interval_ns // 2)

    def _get_next_due_ns(self) -> int:
        return self._events.get_next_due_ns()

    def _choose_turn_interval_ns(self, busy_fraction: float) -> int:
        return compute_turn_interval_ns((run.mean_wait_ns for run in self._host.runs.values()), busy_fraction)

    def _check_devices(self) -> None:
        for processor in self._processors.values():
            processor.check_timeouts()
        for generator in self._wiring.generators.values():
            generator.check_timeouts()
        heard_limit_ns = self._compute_heard_limit_ns()
        for recaller in self._wiring.recallers.values():
            recaller.recall_slots(heard_limit_ns)
        # A run that yields to none, such as a chain or one with a deadline, has no offset.
        max_range_ns = self._host.testbed.scale(MAX_RANGE_NS)
        for run in self._host.runs.values():
            range_ns = min(max(run.lease.delay_allowance_ns, 0), max_range_ns)
            run.backpressure.update_offset(self._events.real_ns, range_ns)
        self._witness.report_heralds()

    def _handle_relay_messages(self, messages: Sequence[RelayMessage]) -> None:
        self._feed_forward.handle_messages(messages)

    def _start_devices(self, run: Run, plan: RunPlan) -> None:
        if run.tracking_worker == self._index:
            self._feed_forward.trackers[plan.run] = FrameTracker(self._host, run, plan)
        for part in plan.parts:
            self._processors[plan.placement.processors[part.part]].start_part(run, plan, part)
        self._relay.open_paths({self._layout.processor_workers[processor] for processor in run.processors})
        for generator in self._wiring.generators.values():
            generator.start_run(run, plan)

    def _stop_devices(self, run: Run) -> None:
        self._feed_forward.trackers.pop(run.number, None)
        for processor in self._processors.values():
            processor.stop_run(run.number)
        for generator in self._wiring.generators.values():
            generator.stop_run(run.number)

    def _apply_lease(self, run: Run, is_extended: bool) -> None:
        for processor in self._processors.values() if is_extended else ():
            if (execution := processor.executions.get(run.number)) is not None:
                execution.extend_lease()

    def _resume_devices(self) -> None:
        for generator in self._wiring.generators.values():
            generator.resume_unleased()

    def _count_heralds(self) -> dict[int, int]:
        return {link: generator.herald_count for link, generator in self._wiring.generators.items()}

    def _count_occupied_slots(self) -> dict[int, int]:
        return {index: processor.slots.count_occupied() for index, processor in self._processors.items()}

    def _list_busy_runs(self) -> list[int]:
        return [number for number, run in self._host.runs.items() if run.busy_until_ns > self._events.real_ns]

    def _may_herald(self, run: int) -> bool:
        return any(generator.has_open_offer(run) for generator in self._wiring.generators.values())

    def _list_herald_copies(self) -> list[HeraldCopy]:
        return [*self._witness.iterate_copies(), *super()._list_herald_copies()]

    def _release_heralds(self, shard: int, listed_counts: dict[int, int]) -> None:
        self._witness.release_heralds(shard, listed_counts)
        super()._release_heralds(shard, listed_counts)
