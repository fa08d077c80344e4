"""A whole cluster of production nodes in the simulator."""

import contextlib
import hashlib
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from random import Random
from typing import Any, Final, NamedTuple, cast

import msgspec

from qlease.catalog.controllers.failover import CatalogNode
from qlease.catalog.regional.node import create_scheduler_node
from qlease.catalog.service import CatalogService
from qlease.catalog.status import ClusterStatus
from qlease.cluster.config import list_replica_groups
from qlease.cluster.deployment.placement import place_layout
from qlease.cluster.deployment.repair import plan_repair
from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.devices.relay import Relay
from qlease.devices.worker import Worker
from qlease.ledger.service import LedgerService
from qlease.model.errors import NotFoundError
from qlease.model.program import CompiledProgram, ProgramStatus, Submission, derive_program_id
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.catalog_api import CreateUser, GetClusterStatus, User
from qlease.protocol.cluster_map import Address, ClusterMap
from qlease.protocol.layout import DEVICE_ROLES, Layout, get_role
from qlease.protocol.ledger_api import ClaimSamplingJob, SamplingClaim
from qlease.protocol.node import Environment, Node
from qlease.protocol.tokens import hash_token
from qlease.protocol.versions import MAX_PROTOCOL_VERSION
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.router import RoutedNode, Router
from qlease.runtime.rpc.client import RequestClient
from qlease.runtime.worker_host import HostedWorker, WorkerHost
from qlease.sampler.outputs import decode_job, sample_outputs
from qlease.sampler.service.job_source import commit_outputs, fetch_job
from qlease.storage.herald_log import DurableHeraldStore
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.storage.replica_storage import DEFAULT_LIMITS, Limits
from qlease.storage.voter_record import RECORD_BYTES, VoterRecord
from qlease.verify.simulation.client import SimulatedClient
from qlease.verify.simulation.job import SimulatedJob
from qlease.verify.simulation.object_store import SimulatedObjectStore
from qlease.verify.simulation.simulator import NEVER, Process, SimulatedHost, Simulator

READ_TIMEOUT_NS: Final = 30 * SECOND
# A disk whose jobs are delayed by more is stalled: it does not count toward a majority that can write.
MAX_HEALTHY_DELAY_NS: Final = 50 * MILLISECOND


# The time from a new map until the supervisors start and stop nodes.
SUPERVISOR_DELAY_NS: Final = 50 * MILLISECOND


class NodeTypes(NamedTuple):
    """The constructors of the nodes. Replace one to try a variant."""

    ledger: Callable[..., LedgerService] = LedgerService
    catalog: Callable[..., CatalogService] = CatalogService
    worker: Callable[..., HostedWorker] = Worker
    relay: Callable[..., Relay] = Relay


class NodeTraffic(NamedTuple):
    """What one node has sent, over all of its processes."""

    message_count: int
    byte_count: int
    peer_count: int


class WorkerProcess:
    """One incarnation of a worker. It ends with the process of its `host`, or at `closed_ns` if it loses its state."""

    def __init__(self, name: str, host: Process, layout: Layout) -> None:
        self.layout = layout
        self.name = name
        self.host = host
        self.convert_to_simulator_time = host.convert_to_simulator_time
        self.closed_ns = NEVER

    @property
    def is_alive(self) -> bool:
        return self.host.is_alive and self.closed_ns == NEVER

    def close(self) -> None:
        self.closed_ns = self.host.local_time_ns


class TracedRecord(NamedTuple):
    """An encoded trace record, the worker process that wrote it, and the simulator time at which it did."""

    encoded: bytes
    process: WorkerProcess
    time_ns: int


def build_layout(
    testbed: TestbedSpec,
    worker_count: int | None = 1,
    has_own_controller: bool = False,
    region_count: int | None = None,
    **fields: Any,
) -> Layout:
    """Return a layout with the other `Layout` fields in `fields`. The first four are as for `assign_devices`."""
    workers = assign_devices(Testbed(testbed), worker_count, has_own_controller or worker_count is None, region_count)
    fields.setdefault("protocol_version", MAX_PROTOCOL_VERSION)
    return Layout(testbed, *workers, **fields)


class SimulatedCluster:
    """Runs `layout` on a virtual clock, and plays its users, gateways and samplers. Computation takes no time.

    `latency_ns` and `jitter_ns` are those of `Simulator`, and `sync_ns` is the range of the duration of a disk write.
    With `create_gateway=SimulatedGateway`, submissions take the production path through a gateway.
    The `get_*` and `read_*` methods send real requests, so they advance the clock; `job.status` does not.
    """

    def __init__(
        self,
        layout: Layout,
        seed: int = 0,
        *,
        latency_ns: int = 100 * MICROSECOND,
        jitter_ns: int = 0,
        sync_ns: tuple[int, int] = (MILLISECOND, MILLISECOND),
        storage_limits: Limits = DEFAULT_LIMITS,
        node_types: NodeTypes | None = None,
        create_gateway: Callable[[Process, Layout], Node] | None = None,
    ) -> None:
        self.layout = layout
        self.testbed = Testbed(layout.testbed)
        self.simulator = Simulator(seed, latency_ns, jitter_ns)
        self.object_store = SimulatedObjectStore(self.simulator)
        self.jobs: list[SimulatedJob] = []
        self.traces: list[TracedRecord] = []
        # The latest map that any node has, and by node the one that its next process reads.
        self.cluster_map = ClusterMap(0, layout)
        self.cached_maps: dict[str, ClusterMap] = {}
        self.groups = list_replica_groups(layout)
        # Gets the index of each shard that is added.
        self.handle_new_shard: Callable[[int], None] = lambda shard: None
        self._create_gateway = create_gateway
        self._removed_names: set[str] = set()
        # The hosts of a deployment that run nothing, and the address at which each node has last started.
        self.dead_hosts: set[str] = set()
        self._addresses: dict[str, Address] = {}
        # The disk that each replica's next process opens.
        self.disks = {name: MemoryDisk() for group in self.groups for name in group}
        # The same for the copies of heralds, by relay.
        self.abandoned_history_ids: set[int] = set()
        self.herald_disks: defaultdict[str, MemoryDisk] = defaultdict(MemoryDisk)
        # By replica or relay: the time that each disk job takes beyond `sync_ns`, and when its last stalled job ends.
        self.disk_delays_ns: Counter[str] = Counter()
        self._stall_ends_ns: dict[str, int] = {}
        self.storages: dict[str, MemoryStorage] = {}
        # By replica: when its process submits the disk jobs that may still lie in the simulator's future.
        self._job_times_ns: dict[str, list[int]] = {}
        self._voter_records = {name: VoterRecord(bytearray(RECORD_BYTES)) for name in self.disks}
        self._sync_ns = sync_ns
        self._storage_limits = storage_limits
        self._node_types = node_types or NodeTypes()
        self._disk_random = Random(f"{seed}/disk")
        self._herald_disk_random = Random(f"{seed}/herald disk")
        self._created_users: set[str] = set()
        for name in [
            *self.disks,
            *layout.list_schedulers(),
            *layout.list_relays(),
            *layout.list_workers(),
            *layout.list_spares(),
        ]:
            self.simulator.add_node(name, self._create_node)
        self.client = SimulatedClient(self.simulator, layout.list_gateways(), create_gateway=self._create_node)
        self._has_gateways = create_gateway is not None
        for shard in range(layout.shard_count):
            self.client.start_task(self._run_sampler(shard))

    @property
    def time_ns(self) -> int:
        return self.simulator.time_ns

    def submit(
        self,
        program: Submission | CompiledProgram,
        user: str = "researcher",
        *,
        at_ns: int = 0,
        expected: str | None = None,
        retry_overload: bool = False,
        follow_results: bool = False,
    ) -> SimulatedJob:
        """Compile `program` now and submit it at virtual time `at_ns`, or now if that is past.

        A refusal ends up in `job.refusal`. With `follow_results` the job records every result as it is acknowledged.
        """
        context = build_compile_context(self.layout)
        compiled = compile_submission(program, self.testbed, context) if isinstance(program, Submission) else program
        key = str(len(self.jobs))
        program_id = derive_program_id(user, key)
        request = (msgspec.json.encode(program), key) if self._has_gateways else None
        job = SimulatedJob(self.client, lambda: self.layout, program_id, user, compiled, expected)
        self.jobs.append(job)

        async def run_job() -> None:
            await self.client.sleep(at_ns - self.time_ns)
            if user not in self._created_users:
                await self.client.call(self.groups[0], CreateUser(User(user), hash_token(user)), User)
                self._created_users.add(user)
            await job.run(retry_overload, follow_results, request)

        self.client.start_task(run_job())
        return job

    def run_until(self, time_ns: int) -> None:
        self.simulator.run_until(time_ns)

    def run_until_done(self, timeout_ns: int = 600 * SECOND) -> bool:
        """Run until every job is refused or final. Return False if that takes longer than `timeout_ns`."""
        return self.simulator.wait_until(lambda: all(job.is_done for job in self.jobs), timeout_ns, 10 * MILLISECOND)

    def wait_until_ready(self, timeout_ns: int = READ_TIMEOUT_NS) -> bool:
        """Run until the catalog and every shard have a leader."""
        return self.simulator.wait_until(lambda: all(map(self.find_leader, self.groups)), timeout_ns)

    def find_leader(self, replicas: list[str]) -> str | None:
        """Return the running replica that leads in the highest term."""
        nodes = {name: self.simulator.get_node(name) for name in replicas}
        leaders = [name for name, node in nodes.items() if node and node.replica.is_leader]
        return max(leaders, key=lambda name: nodes[name].replica.term, default=None)

    def is_voter(self, name: str) -> bool:
        """Return whether the replica is running and has caught up since it started."""
        node = self.simulator.get_node(name)
        return bool(node and node.replica.is_voter)

    def can_write(self, name: str) -> bool:
        """Return whether the replica runs, and its disk is neither full, stalled nor of an abandoned history."""
        if (node := self.simulator.get_node(name)) and node.storage.superblock.history_id in self.abandoned_history_ids:
            return False
        is_stalled = self.disk_delays_ns[name] > MAX_HEALTHY_DELAY_NS or self._stall_ends_ns.get(name, 0) > self.time_ns
        return self.simulator.is_running(name) and not self.disks[name].is_full and not is_stalled

    def call(self, replicas: list[str], request: object, response_type: Any) -> Any:
        """Run until the leader of `replicas` answers, and return the response or raise its error."""
        return self.client.run_task(self.client.call(replicas, request, response_type), READ_TIMEOUT_NS)

    def get_cluster_status(self) -> ClusterStatus:
        status: ClusterStatus = self.call(self.groups[0], GetClusterStatus(), ClusterStatus)
        return status

    def get_status(self, job: SimulatedJob) -> ProgramStatus:
        """Return the program object with its counts, even if they are stored as an output."""
        status = self.client.run_task(job.fetch_status(), READ_TIMEOUT_NS)
        for name in {"counts", "point_counts"}.intersection(status.outputs or ()):
            status = status.with_counts(msgspec.json.decode(self.read_output(job, name)))
        return status

    def read_output(self, job: SimulatedJob, name: str) -> bytes:
        return self.client.run_task(job.fetch_output(name), READ_TIMEOUT_NS)

    def read_results(self, job: SimulatedJob) -> list[OperationResult]:
        return self.client.run_task(job.fetch_results(), READ_TIMEOUT_NS)

    def read_pairs(self, job: SimulatedJob) -> list[PairRecord]:
        return self.client.run_task(job.fetch_pairs(), READ_TIMEOUT_NS)

    def cancel(self, job: SimulatedJob, at_ns: int = 0) -> None:
        """Cancel `job` at virtual time `at_ns`, or once it is accepted."""
        self.simulator.schedule(max(at_ns, self.time_ns), lambda: self.client.start_task(job.cancel()))

    def get_traffic(self) -> dict[str, NodeTraffic]:
        return {
            name: NodeTraffic(host.sent_counts.total(), host.sent_bytes, len(host.sent_counts))
            for name, host in self.simulator.hosts.items()
        }

    def crash_node(self, name: str, tear_writes: bool = False) -> None:
        """Cut a node's power. Its unsynced writes are lost, or with `tear_writes` partly written."""
        self._end_process(name, tear_writes)
        if name in self._voter_records:
            self._voter_records[name].clear()

    def _end_process(self, name: str, tear_writes: bool) -> None:
        process = self.simulator.hosts[name].process
        if process is not None and self.simulator.is_paused(name):
            # What a process would have done after a pause within its turn never happens.
            self.traces[:] = [
                item for item in self.traces if item.process.host is not process or item.time_ns <= self.time_ns
            ]
        self.simulator.crash_node(name)
        self._stall_ends_ns.pop(name, None)
        if storage := self.storages.pop(name, None):
            unstarted_job_count = sum(time_ns > self.time_ns for time_ns in self._job_times_ns.pop(name, ()))
            storage.crash(self._disk_random if tear_writes else None, unstarted_job_count)

    def kill_node(self, name: str) -> None:
        """Like `crash_node`, but its host keeps its voter record, and closes its connections, which replicas notice."""
        self._end_process(name, tear_writes=False)
        for peer in (peer for group in self.groups if name in group for peer in group):
            if self.simulator.is_reachable(name, peer):
                self.notify_disconnection(peer, name)

    def notify_disconnection(self, name: str, peer: str) -> None:
        """Tell the replica `name`, if it runs, that its connection to `peer` has closed."""
        if process := self.simulator.hosts[name].process:
            notify = partial(self.simulator.get_node(name).replica.handle_disconnection, peer)
            self.simulator.schedule(self.time_ns + self.simulator.latency_ns, process.enqueue, None, notify)

    def start_node(self, name: str) -> None:
        """Start a node that is down. A replica opens `disks[name]`, which may have been replaced meanwhile."""
        if name not in self._removed_names:
            self.simulator.start_node(name)

    def restart_with_map(self, cluster_map: ClusterMap) -> None:
        """Start every node again with `cluster_map`, as `cluster up` does. With addresses, dead hosts are repaired."""
        for name in list(self.simulator.hosts):
            self.crash_node(name)
            self._store_map(name, cluster_map)
            self.start_node(name)

    def list_nodes_on(self, host: str) -> list[str]:
        """Return the nodes whose last process has started on `host`, including those that the map has removed."""
        return [name for name in self.simulator.hosts if self._addresses[name].host == host]

    def lose_host(self, host: str) -> None:
        self.dead_hosts.add(host)
        for name in self.list_nodes_on(host):
            self._removed_names.add(name)
            self.crash_node(name)

    def return_host(self, host: str, map_delay_ns: int) -> None:
        """Start a lost host with its disks. Its supervisor gets the present map after `map_delay_ns`."""
        self.dead_hosts.remove(host)
        for name in self.list_nodes_on(host):
            if name in self.cached_maps.get(name, self.cluster_map).list_node_names():
                self._removed_names.remove(name)
                self.start_node(name)
        self.simulator.schedule(self.time_ns + map_delay_ns, self._supervise_nodes)

    def _store_map(self, name: str, cluster_map: ClusterMap) -> None:
        self.cached_maps[name] = cluster_map
        if cluster_map.version <= self.cluster_map.version:
            return
        self.cluster_map, self.layout, shard_count = cluster_map, cluster_map.layout, self.layout.shard_count
        self.groups, self.testbed = list_replica_groups(self.layout), Testbed(self.layout.public_testbed)
        self.client.gateways = self.layout.list_gateways()
        self._addresses = cluster_map.addresses | self._addresses
        for new_name in [item for item in cluster_map.list_node_names() if item not in self.simulator.hosts]:
            self.simulator.hosts[new_name] = SimulatedHost(new_name, self._create_node)
            self._removed_names.add(new_name)
            if get_role(new_name) in ("catalog", "ledger"):
                self.disks[new_name], self._voter_records[new_name] = MemoryDisk(), VoterRecord(bytearray(RECORD_BYTES))
        self.simulator.schedule(self.time_ns + SUPERVISOR_DELAY_NS, self._supervise_nodes)
        for shard in range(shard_count, self.layout.shard_count):
            self.handle_new_shard(shard)
            self.client.start_task(self._run_sampler(shard))

    def _supervise_nodes(self) -> None:
        """Start the nodes that the map adds, and stop those that it removes. A sampler's node only follows maps."""
        addresses, names = self.cluster_map.addresses, self.cluster_map.list_node_names()
        for name in names:
            if addresses and self._addresses[name] != addresses[name]:
                self._addresses[name] = addresses[name]
                self._removed_names.add(name)
                self.crash_node(name)
                self.herald_disks.pop(name, None)
                if name in self.disks:
                    self.disks[name] = MemoryDisk()
            if name in self._removed_names and not (addresses and addresses[name].host in self.dead_hosts):
                self._removed_names.remove(name)
                self.cached_maps[name] = self.cluster_map
                self.start_node(name)
        for name in sorted(self.simulator.hosts.keys() - names - self._removed_names):
            self._removed_names.add(name)
            self.kill_node(name)

    def _create_node(self, process: Process) -> Node:
        cluster_map = self.cached_maps.get(process.name) or ClusterMap(0, self.layout.origin or self.layout)
        layout = cluster_map.get_node_layout(process.name)
        node: Any
        if (role := get_role(process.name)) in ("gateway", "sampler"):
            create_gateway = self._create_gateway if role == "gateway" else None
            node = create_gateway(process, layout) if create_gateway else RequestClient(process)
            (maps := MapFollower(process, layout)).intercept_messages(node)
            if hasattr(node, "apply_map"):
                maps.subscribe(node.apply_map)
            if hasattr(node, "follow_maps"):
                node.follow_maps(maps)
        else:
            maps = (node := self._create_router(process, layout)).maps
        maps.adopt_map(cluster_map)
        maps.subscribe(partial(self._store_map, process.name))
        maps.restart_with_map = partial(self._restart_node_with_map, process)
        return cast(Node, node)

    def _restart_node_with_map(self, process: Process, cluster_map: ClusterMap) -> None:
        def restart_node() -> None:
            if process.is_alive:
                self.kill_node(process.name)
                self.start_node(process.name)

        self._store_map(process.name, cluster_map)
        self.simulator.schedule(max(process.local_time_ns, self.time_ns), restart_node)

    def _create_router(self, process: Process, layout: Layout) -> Router:
        role, types = get_role(process.name), self._node_types
        if role == "relay":
            relay = RoutedNode(process, layout, lambda environment: types.relay(environment, layout))
            relay.maps.subscribe(relay.node.apply_map)
            self._open_herald_log(process, relay.node.heralds)
            return relay
        if role == "scheduler":
            return create_scheduler_node(process, layout, has_real_hosts=False)
        if role in DEVICE_ROLES:
            return WorkerHost(process, layout, partial(self._create_worker, process))
        storage = self.storages[process.name] = MemoryStorage(
            partial(self._schedule_disk_job, process),
            self.disks[process.name],
            voter_record=self._voter_records[process.name],
            limits=self._storage_limits,
        )
        if role == "ledger":
            router = RoutedNode(process, layout, lambda environment: types.ledger(environment, layout, storage))
            router.node.follow_maps(router.maps)
            if layout.settings.feed_forward == "ledger":
                self._open_herald_log(process, router.node.heralds)
            router.node.archive.driver = self.object_store.build_driver(process)
            return router
        arguments = (layout, storage, hash_token("admin"))
        catalog = CatalogNode(process, layout, lambda environment: types.catalog(environment, *arguments))
        catalog.node.map_controller.plan_repair = plan_repair if self._addresses else None
        catalog.node.map_controller.place_nodes = place_layout if self._addresses else None
        return catalog

    def _open_herald_log(self, process: Process, store: DurableHeraldStore) -> None:
        def submit_job(job: Callable[[], None], on_done: Callable[[], None]) -> None:
            def complete_job() -> None:
                job()
                on_done()

            delay_ns = self._herald_disk_random.randint(*self._sync_ns) + self.disk_delays_ns[process.name]
            process.call_later(delay_ns, complete_job)

        store.open_log(self.herald_disks[process.name], submit_job)

    def _schedule_disk_job(self, process: Process, callback: Callable[[], None]) -> None:
        times_ns = [*self._job_times_ns.get(process.name, ()), process.local_time_ns]
        self._job_times_ns[process.name] = [time_ns for time_ns in times_ns if time_ns > self.time_ns]
        delay_ns = self.disk_delays_ns[process.name]
        if delay_ns > MAX_HEALTHY_DELAY_NS:
            self._stall_ends_ns[process.name] = max(self._stall_ends_ns.get(process.name, 0), self.time_ns + delay_ns)
        process.call_later(self._disk_random.randint(*self._sync_ns) + delay_ns, callback)

    def _create_worker(
        self, process: Process, environment: Environment, layout: Layout, cleanup: ExitStack
    ) -> HostedWorker:
        worker = WorkerProcess(environment.name, process, layout)
        cleanup.callback(worker.close)

        def store_trace(record: bytes) -> None:
            self.traces.append(TracedRecord(record, worker, process.local_time_ns))

        trace = store_trace if self.layout.settings.trace else None
        return self._node_types.worker(environment, layout, trace, set_coalescing=process.set_coalescing)

    async def _run_sampler(self, shard: int) -> None:
        while True:
            replicas = self.groups[1 + shard]
            claim = await self.client.call(replicas, ClaimSamplingJob(wait_ms=1000), SamplingClaim | None)
            if claim is not None:
                self.client.start_task(self._sample_program(replicas, claim))

    async def _sample_program(self, replicas: list[str], claim: SamplingClaim) -> None:
        # The program may be deleted meanwhile.
        with contextlib.suppress(NotFoundError):
            job = decode_job(await fetch_job(self.client, replicas, claim))
            if job.seed is None:
                digest = hashlib.sha256(f"{self.simulator.seed}/{job.program_id}".encode()).digest()
                job = msgspec.structs.replace(job, seed=int.from_bytes(digest[:4]))
            await commit_outputs(self.client, replicas, claim, sample_outputs(job))
