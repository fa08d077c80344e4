"""An operator who changes the map of a simulated cluster while the faults go on."""

import contextlib
import itertools
from collections.abc import Callable, Coroutine
from random import Random
from types import NoneType
from typing import Any, Final

from msgspec.structs import asdict, replace

from qlease.model.errors import ConflictError, UnavailableError
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.assignment import assign_devices, can_lend_slots
from qlease.protocol.catalog_api import ChangeMap, GetMap
from qlease.protocol.cluster_map import ClusterMap, decode_map, encode_map
from qlease.protocol.layout import Layout
from qlease.protocol.layout_changes import replace_testbed
from qlease.protocol.map_edits import attach_change
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.client import RETRY_DELAY_NS
from qlease.verify.simulation.simulator import NEVER

TESTBED_UPDATE_PROBABILITY: Final = 0.3
POLL_INTERVAL_NS: Final = 5 * RETRY_DELAY_NS
ABORT_DELAY_NS: Final = 5 * SECOND


class SimulatedOperator:
    """Makes its changes one after another. `pending_count` of them have not finished."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.pending_count = 0
        self._cluster = cluster
        self._is_busy = False
        self._change_numbers = itertools.count()
        self._aborted_ids: set[str] = set()

    def start_task(self, task: Coroutine[Any, Any, None]) -> None:
        async def count_task() -> None:
            await task
            self.pending_count -= 1

        self.pending_count += 1
        self._cluster.client.start_task(count_task())

    def start_change(self, choose_fields: Callable[[Layout], dict[str, Any]]) -> None:
        """Give the layout the values that `choose_fields` returns for it, when the earlier changes have finished."""
        self.start_task(self.run_change(choose_fields))

    async def apply_edit(self, description: str, edit_map: Callable[[ClusterMap], ClusterMap]) -> None:
        """Return once `edit_map` no longer changes the map, or `start_abort` has aborted the change.

        A change that waits for a dead host is aborted and requested again.
        """
        cluster, abort_ns, change_id = self._cluster, NEVER, f"{description} {next(self._change_numbers)}"
        while True:
            current, desired = await self._fetch_map(), None
            if change_id in self._aborted_ids and change_id in current.aborted_change_ids:
                return
            if current.change is None:
                if (desired := edit_map(current)) == current:
                    return
                desired, abort_ns = self.place_nodes(current, desired), cluster.time_ns + ABORT_DELAY_NS
                desired = desired and attach_change(current, desired, description, change_id)
            elif cluster.time_ns > abort_ns and self.needs_dead_host(current, current):
                desired = current
            if desired is not None:
                await self._send_change(description, desired)
            await cluster.client.sleep(POLL_INTERVAL_NS)

    def start_abort(self, delay_ns: int) -> None:
        """Request an abort `delay_ns` after the next change has begun, unless none does within `ABORT_DELAY_NS`."""

        async def abort_change() -> None:
            cluster, deadline_ns = self._cluster, self._cluster.time_ns + ABORT_DELAY_NS
            while cluster.cluster_map.change is None and cluster.time_ns < deadline_ns:
                await cluster.client.sleep(RETRY_DELAY_NS)
            await cluster.client.sleep(delay_ns)
            if (change := (current := await self._fetch_map()).change) is not None:
                self._aborted_ids.add(change.change_id)
                await self._send_change(change.description, current)

        self.start_task(abort_change())

    def place_nodes(self, current: ClusterMap, desired: ClusterMap) -> ClusterMap | None:
        """Return the next map to request on the way to `desired`, or None to wait."""
        return desired

    def needs_dead_host(self, current: ClusterMap, desired: ClusterMap) -> bool:
        return False

    async def _fetch_map(self) -> ClusterMap:
        return decode_map(await self._cluster.client.call(self._cluster.groups[0], GetMap(), bytes))

    async def _send_change(self, description: str, desired: ClusterMap) -> None:
        with contextlib.suppress(UnavailableError, ConflictError):
            request = ChangeMap(description, encode_map(desired))
            await self._cluster.client.call_once(self._cluster.groups[0], request, NoneType)

    async def run_change(self, choose_fields: Callable[[Layout], dict[str, Any]]) -> None:
        def edit_map(current: ClusterMap) -> ClusterMap:
            count = fields.get("coordinator_count", current.layout.coordinator_count)
            return replace(current, layout=replace(current.layout.resize_coordinators(count), **fields))

        while self._is_busy:
            await self._cluster.client.sleep(RETRY_DELAY_NS)
        self._is_busy, fields = True, choose_fields(self._cluster.layout)
        await self.apply_edit(", ".join(fields), edit_map)
        self._is_busy = False


def draw_change(random: Random, layout: Layout) -> dict[str, Any]:
    """Return new values for the testbed, or for one to three other aspects of `layout`."""
    if random.random() < TESTBED_UPDATE_PROBABILITY:
        return list_testbed_fields(layout, _draw_testbed(random, layout))
    testbed, worker_count, region_count = Testbed(layout.testbed), random.randint(1, 4), 1
    if (layout.origin or layout).regional_controllers and can_lend_slots(testbed):
        region_count = random.randint(1, 3)
        worker_count += 2 * region_count
    processor_workers, link_workers = assign_devices(testbed, worker_count, region_count=region_count)
    settings = replace(
        layout.settings,
        max_running_programs=random.choice((2, 400)),
        lookahead_ms=random.choice((layout.settings.lookahead_ms, 20.0)),
        lease_duration_ms=random.choice((1000.0, 1500.0)),
        election_timeout_ms=random.choice((100.0, 150.0)),
    )
    shards = {"shard_count": layout.shard_count + random.randint(1, 2)}
    members = {"coordinator_count": 8 - layout.coordinator_count}
    aspects: list[dict[str, Any]] = [
        shards,
        shards,
        members,
        members,
        {"processor_workers": processor_workers, "link_workers": link_workers},
        {"relay_count": 3 - layout.relay_count},
        {"gateway_count": 3 - layout.gateway_count},
        {"spare_count": int(not layout.spare_count)},
        {"settings": settings},
    ]
    if (layout.origin or layout).has_regional_schedulers:
        aspects += [{"has_regional_schedulers": not layout.has_regional_schedulers}] * 2
    return {key: value for aspect in random.sample(aspects, random.randint(1, 3)) for key, value in aspect.items()}


def list_testbed_fields(layout: Layout, spec: TestbedSpec) -> dict[str, Any]:
    """Return the values of `layout` that `testbed update` replaces."""
    return {key: value for key, value in asdict(replace_testbed(layout, spec)).items() if value != getattr(layout, key)}


def _draw_testbed(random: Random, layout: Layout) -> TestbedSpec:
    """The devices of the first version stay, because programs are pinned to them."""
    first = (layout.origin or layout).testbed
    count = first.processor_count
    spec = replace(first, initial_fidelity=random.choice((0.9, 0.97)), memory_coherence_ms=random.choice((200, 800)))
    return random.choice(
        (
            spec,
            replace(spec, success_probability=0.1, gate_duration_us=random.choice((5, 20)), link_delay_us=100),
            replace(spec, pair_lifetime_ms=50, communication_qubits=first.communication_qubits + 1),
            replace(spec, processor_count=count + 1, links=(*first.links, (0, count), (count - 1, count))),
        )
    )
