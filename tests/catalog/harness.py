"""Real catalog replicas in the simulator, with shards and workers whose state the test sets."""

import itertools
from collections import Counter
from types import NoneType

import msgspec

from qlease.catalog.service import CatalogService
from qlease.catalog.status import ClusterStatus
from qlease.model.errors import NotFoundError, QleaseError
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.catalog_api import AdmitProgram, GetClusterStatus
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.ledger_api import (
    LATENCY_BUCKETS_MS,
    FailProgram,
    GetDemand,
    GetShardStatus,
    GetWorkerStatus,
    MemoryStatus,
    PlaceProgram,
    ProgramDemand,
    ProgramProgress,
    RefuseProgram,
    ShardStatus,
    WorkerStatus,
)
from qlease.raft.service import GetReplicaStatus, ReplicaStatus
from qlease.runtime.rpc.client import RequestClient
from qlease.runtime.rpc.requests import decode_request
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.verify.simulation.simulator import Simulator
from tests.scheduler.demands import build_demand

ADMIN_TOKEN_HASH = b"admin"
_decoder = msgspec.msgpack.Decoder(
    GetShardStatus | GetDemand | PlaceProgram | FailProgram | RefuseProgram | GetReplicaStatus | GetWorkerStatus
)


class StoredProgram(msgspec.Struct):
    id: str
    demand: ProgramDemand
    order: PlaceProgram | None = None
    order_count: int = 0
    error: str | None = None
    is_sampling: bool = False

    @property
    def placement(self):
        return self.order and self.order.placement


class FakeNode:
    """The only shard's leader, or a worker."""

    def __init__(self, environment, cluster):
        self._environment = environment
        self._cluster = cluster
        self._polls = []

    def handle_message(self, sender, payload):
        request, reply = decode_request(self._environment, sender, payload, _decoder)
        cluster = self._cluster
        cluster.request_counts[type(request)] += 1
        if isinstance(request, GetReplicaStatus):
            reply.send(ReplicaStatus(self._environment.name, 1, True, True, 0, 1 << 40))
        elif isinstance(request, GetWorkerStatus):
            reply.send(cluster.build_worker_status(get_node_index(self._environment.name)))
        elif isinstance(request, GetShardStatus):
            self._polls.append(
                (request.revision, self._environment.read_clock() + request.wait_ms * MILLISECOND, reply)
            )
        elif isinstance(request, RefuseProgram):
            cluster.refused_ids.add(request.program_id)
            reply.send(None)
        elif (program := cluster.programs.get(request.program_id)) is None:
            reply.fail(NotFoundError("no such program"))
        elif isinstance(request, GetDemand):
            reply.send(program.demand)
        else:
            if isinstance(request, FailProgram):
                program.error = request.reason
                cluster.finish_program(program)
            elif program.order is None or request.version > program.order.version:
                program.order = request
                program.order_count += 1
            reply.send(None)

    def advance(self):
        now_ns = self._environment.read_clock()
        for poll in list(self._polls):
            if poll[0] != self._cluster.revision or poll[1] <= now_ns:
                self._polls.remove(poll)
                poll[2].send(self._cluster.build_shard_status())
        return min((due_ns for _, due_ns, _ in self._polls), default=now_ns + 60 * SECOND)


class CatalogCluster:
    """Three catalog replicas. A worker heralds 100 pairs/s on each link; `worker_fields` overrides its status."""

    def __init__(self, spec=BUILT_IN_TESTBEDS["small"], worker_count=4, protocol_version=None, **settings):
        devices = assign_devices(Testbed(spec), worker_count)
        self.layout = Layout(spec, *devices, coordinator_count=3, settings=Settings(**settings))
        if protocol_version is not None:
            self.layout = msgspec.structs.replace(self.layout, protocol_version=protocol_version)
        self.simulator = Simulator(seed=1)
        self.replicas = self.layout.list_catalog_replicas()
        self.shard_name = self.layout.list_ledger_replicas(0)[0]
        self.programs = {}
        self.refused_ids = set()
        self.request_counts = Counter()
        self.revision = 0
        self.is_stalled = False
        self.free_disk_bytes = 1 << 40
        self.memory = MemoryStatus()
        self.worker_fields = {worker: {} for worker in range(worker_count)}
        self._disks = {name: MemoryDisk() for name in self.replicas}
        self._ids = itertools.count(1)
        for name in self.replicas:
            self.simulator.add_node(name, self._create_catalog)
        for name in [self.shard_name, *self.layout.list_workers()]:
            self.simulator.add_node(name, lambda process: FakeNode(process, self))
        self.simulator.add_node("gateway-0-c0", RequestClient)
        self.run_for(2)

    def run_for(self, duration_s):
        self.simulator.run_for(round(duration_s * SECOND))

    def call(self, request, response_type=NoneType):
        results, process = [], self.simulator.hosts["gateway-0-c0"].process
        process.call_later(
            0, lambda: process.node.call(self.replicas, request, response_type, results.append, 10 * SECOND)
        )
        assert self.simulator.wait_until(lambda: results, 11 * SECOND)
        if isinstance(results[0], QleaseError):
            raise results[0]
        return results[0]

    def get_status(self):
        return self.call(GetClusterStatus(), ClusterStatus)

    def admit_program(self, demand=None, user="user"):
        program_id = f"{next(self._ids):024x}"
        self.call(AdmitProgram(program_id, user, demand or build_demand()), PlaceProgram | None)
        return program_id

    def create_program(self, program_id, demand, user="user", order=None):
        self.programs[program_id] = program = StoredProgram(program_id, ProgramDemand(user, demand), order)
        self._increment_revision()
        self.run_for(0.01)
        return program

    def submit_program(self, demand=None, user="user"):
        demand = demand or build_demand()
        return self.create_program(self.admit_program(demand, user), demand, user)

    def finish_program(self, program):
        del self.programs[program.id]
        self._increment_revision()

    def crash_replica(self, name):
        self.simulator.get_node(name).storage.crash()
        self.simulator.crash_node(name)

    def build_worker_status(self, worker):
        count = self.simulator.time_ns // (10 * MILLISECOND)
        links = [link for link, host in enumerate(self.layout.link_workers) if host == worker]
        histogram = [count] + [0] * (len(LATENCY_BUCKETS_MS) - 1)
        status = WorkerStatus(1, 0, 0.1, 200_000, [], count, 0, histogram, dict.fromkeys(links, count), {}, count)
        fields = {
            name: value(count) if callable(value) else value for name, value in self.worker_fields[worker].items()
        }
        return msgspec.structs.replace(status, **fields)

    def build_shard_status(self):
        alive = [worker for worker in self.worker_fields if self.simulator.get_node(f"worker-{worker}")]
        placements = [program.placement for program in self.programs.values() if program.placement]
        used = {self.layout.processor_workers[index] for placement in placements for index in placement.processors}
        acknowledged_count = 0 if self.is_stalled else self.simulator.time_ns // SECOND
        return ShardStatus(
            leader=self.shard_name,
            revision=self.revision,
            time_ns=self.simulator.time_ns,
            programs=[
                ProgramProgress(
                    program.id,
                    program.order.version if program.order else 0,
                    acknowledged_count,
                    0,
                    0,
                    program.is_sampling,
                )
                for program in self.programs.values()
            ],
            workers={worker: self.build_worker_status(worker) for worker in alive},
            silent_workers=sorted(used - set(alive)),
            memory=self.memory,
            counters={"remote_operations": self.simulator.time_ns // MILLISECOND},
            commit_latency_ns=2 * MILLISECOND,
            last_commit_latency_ns=2 * MILLISECOND,
            free_disk_bytes=self.free_disk_bytes,
            retention_s=None,
        )

    def _increment_revision(self):
        self.revision += 1
        if process := self.simulator.hosts[self.shard_name].process:
            process.call_later(0, lambda: None)

    def _create_catalog(self, process):
        storage = MemoryStorage(lambda callback: process.call_later(MILLISECOND, callback), self._disks[process.name])
        return CatalogService(process, self.layout, storage, ADMIN_TOKEN_HASH)
