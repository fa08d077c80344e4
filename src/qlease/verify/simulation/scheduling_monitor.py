"""Checks what the regions' schedulers must keep true together, in the catalog's records and in their own tables."""

from collections import Counter
from collections.abc import Iterator
from typing import Final

from qlease.catalog.state.machine import CatalogState
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.evidence import Violation
from qlease.verify.simulated_cluster import SimulatedCluster

INTERVAL_NS: Final = 10 * MILLISECOND
# Longer than the lapse of an admission whose program was never stored.
RELEASE_TIMEOUT_NS: Final = 20 * SECOND


class SchedulingMonitor:
    """Samples from its creation on. `violations` has the first one of each subject."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.violations: dict[str, Violation] = {}
        self._cluster = cluster
        self._sample_state()

    def check_after_programs(self) -> list[Violation]:
        """Once every program has finished, wait until no record and no table has one."""
        if not self._cluster.simulator.wait_until(lambda: not any(self._iterate_programs()), RELEASE_TIMEOUT_NS):
            return [*self.violations.values(), Violation("liveness", "schedulers", ", ".join(self._iterate_programs()))]
        return list(self.violations.values())

    def _find_state(self) -> CatalogState | None:
        leader = self._cluster.find_leader(self._cluster.groups[0])
        return self._cluster.simulator.get_node(leader).state if leader else None

    def _iterate_programs(self) -> Iterator[str]:
        state = self._find_state()
        yield from (f"the catalog still has {record}" for record in (state.programs.values() if state else ()))
        for name in self._cluster.layout.list_schedulers():
            if (node := self._cluster.simulator.get_node(name)) and node.scheduler:
                node.scheduler.reconciler.dispatcher.validate_state()
                yield from (f"{name} still has {program_id}" for program_id in node.scheduler.reconciler.table.programs)

    def _sample_state(self) -> None:
        simulator = self._cluster.simulator
        if (state := self._find_state()) is not None and state.regions.assignments.processor_regions:
            for violation in self._check_records(state):
                self.violations.setdefault(violation.subject, violation)
        simulator.schedule(simulator.time_ns + INTERVAL_NS, self._sample_state)

    def _check_records(self, state: CatalogState) -> Iterator[Violation]:
        regions, testbed = state.regions.assignments.processor_regions, self._cluster.testbed
        qubit_counts, time_s = Counter[int](), self._cluster.time_ns / SECOND
        for record in state.programs.values():
            if placement := record.placement or record.reserved_placement:
                holders = {*record.holders, *[record.region] * bool(record.placement)}
                needed = {regions[processor] for processor in placement.collect_processors()}
                if record.placement and not needed <= holders:
                    yield Violation("P6", record.program_id, f"runs in {needed} at {time_s} s, held by {holders}")
                for processor, count in zip(placement.processors, record.demand.qubit_counts, strict=True):
                    qubit_counts[processor] += count * (regions[processor] in holders)
        # An update of the testbed may take data qubits from running programs.
        for processor, count in qubit_counts.items() if self._cluster.layout.device_version == 1 else ():
            if count > testbed.processors[processor].data_qubits:
                yield Violation("P6", f"processor {processor}", f"{count} data qubits are taken at {time_s} s")
