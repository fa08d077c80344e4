"""Measures the CPU time and frames of the real catalog and schedulers, with modelled shards and gateways.

It runs in the simulator with the settings for one-core hosts. CPU time is the thread's, and excludes sockets and disks.
With `--slowdown`, each node is also delayed by that multiple of its CPU time, and for its frames and connections.

Usage: python benchmarks/catalog_load.py [--rate 100] [--processors 512] [--single] [--slowdown 2.5] [--fail leader]
"""

import argparse
import cProfile
import functools
import gc
import itertools
import json
import pstats
import statistics
import time
from collections import Counter, defaultdict
from random import Random
from types import NoneType

import msgspec
import numpy as np

from qlease.catalog.leader import build_route_model
from qlease.catalog.regional.node import SchedulerNode
from qlease.catalog.service import CatalogService
from qlease.catalog.status import ClusterStatus
from qlease.cluster.node.garbage import YOUNG_OBJECT_COUNT
from qlease.cluster.options import build_default_settings
from qlease.compiler.pipeline import compile_submission
from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.programs import PRECHECK_DURATION_S
from qlease.ledger.memory import estimate_state_bytes
from qlease.model.errors import ProgramRefusedError
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed, build_grid_links
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol import catalog_api, ledger_api
from qlease.protocol.layout import get_coordinator, get_node_index, get_role
from qlease.protocol.scheduler_choice import SchedulerChooser
from qlease.protocol.tokens import hash_token
from qlease.raft.service import GetReplicaStatus, ReplicaStatus
from qlease.runtime.rpc.client import compute_probe_interval_ns
from qlease.runtime.rpc.requests import decode_request
from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.network import Network
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulation.client import SimulatedClient
from qlease.verify.simulation.simulator import Simulator
from qlease.workloads.generation import WorkloadOptions, generate_workload
from qlease.workloads.service import ServiceStream

ELECTION_TIMEOUT_MS = 400
USER_COUNT = 2000
GATEWAYS_PER_COORDINATOR = 13
SAMPLER_COUNT = 35
DEMAND_COUNT = 600
MIN_LARGE_OPERATION_COUNT = 1000
# Under load, a program takes this multiple of its nominal duration.
CONTENTION_FACTOR = 3
WARM_UP_S, WINDOW_S, FAILURE_WINDOW_S = 8, 4, 20
SHARD_COMMIT_NS = 25 * MILLISECOND
SAMPLING_NS = 100 * MILLISECOND
# The load generator's monitor and the five aggregators of the dashboards together.
STATUS_INTERVAL_NS = 200 * MILLISECOND
CREDENTIAL_INTERVAL_NS = 700 * MILLISECOND
CLOSING_NS = 2 * SECOND
MEMORY_BUDGET_BYTES = 1 << 30
SHARD_ELECTION_NS = 600 * MILLISECOND
WORKER_TIMEOUT_NS = 450 * MILLISECOND
# As measured on one-core machines with TLS.
FRAME_COST_NS = 150 * MICROSECOND
CONNECTION_COST_NS = 5 * MILLISECOND

totals = Counter()
_decoder = msgspec.msgpack.Decoder(
    ledger_api.GetShardStatus
    | ledger_api.PlaceProgram
    | ledger_api.GetDemand
    | ledger_api.GetWorkerStatus
    | GetReplicaStatus
)


class SlowEnvironment:
    """A simulated process whose clock also advances by the cost of its work, unless `slowdown` is 0."""

    def __init__(self, process, slowdown):
        self.name, self.random, self.read_wall_clock = process.name, process.random, process.read_wall_clock
        self.cpu_ns = self.busy_ns = 0
        self._process, self._slowdown = process, slowdown
        self._peers = set()
        self._charged_cpu_ns = self._charged_at_ns = 0

    def read_clock(self):
        # Reading the thread's CPU time is a system call.
        if self._charged_cpu_ns and time.perf_counter_ns() - self._charged_at_ns > MILLISECOND:
            self._charge_cpu_time()
        return self._process.read_clock()

    def send(self, destination, payload):
        self.charge_frame(destination)
        self._process.send(destination, payload)

    def charge_frame(self, peer):
        self._add_delay(FRAME_COST_NS + (peer not in self._peers) * CONNECTION_COST_NS)
        self._peers.add(peer)

    def measure_call(self, function, *arguments):
        self._charged_cpu_ns, self._charged_at_ns = time.thread_time_ns(), time.perf_counter_ns()
        result = function(*arguments)
        self._charge_cpu_time()
        self._charged_cpu_ns = 0
        return result

    def _charge_cpu_time(self):
        cpu_ns = time.thread_time_ns() - self._charged_cpu_ns
        self._charged_cpu_ns, self._charged_at_ns = self._charged_cpu_ns + cpu_ns, time.perf_counter_ns()
        self.cpu_ns += cpu_ns
        self._add_delay(round(self._slowdown * cpu_ns))

    def _add_delay(self, delay_ns):
        if self._slowdown:
            self._process.local_time_ns += delay_ns
            self.busy_ns += delay_ns


class MeasuredNode:
    """A node in a `SlowEnvironment`. `profile` covers the catalog's leader, or the active schedulers."""

    profile = None

    def handle_message(self, sender, payload):
        self.environment.charge_frame(sender)
        self._measure_call(super().handle_message, sender, payload)

    def advance(self):
        return self._measure_call(super().advance)

    def _measure_call(self, function, *arguments):
        if self.profile and self.is_active:
            return self.environment.measure_call(self.profile.runcall, function, *arguments)
        return self.environment.measure_call(function, *arguments)


class MeasuredCatalog(MeasuredNode, CatalogService):
    @property
    def is_active(self):
        return self.replica.is_leader


class MeasuredScheduler(MeasuredNode, SchedulerNode):
    @property
    def is_active(self):
        return self.scheduler is not None


class ModelProgram:
    """Runs for `duration_ns` in all while it is placed, then samples."""

    def __init__(self, program_id, user, demand, duration_ns):
        self.id, self.user, self.demand, self.duration_ns = program_id, user, demand, duration_ns
        self.version = self.elapsed_ns = 0
        self.placement = self.resumed_ns = None
        self.workers = set()
        self.is_sampling = False

    def get_elapsed_ns(self, now_ns):
        return self.elapsed_ns + (0 if self.resumed_ns is None else now_ns - self.resumed_ns)


class ModelShard:
    """The programs of one shard. The first of its replicas that is running leads, after an election."""

    def __init__(self, cluster, index):
        self.programs = {}
        self._finished_programs = {}
        self._cluster = cluster
        self._simulator = cluster.simulator
        self._replicas = cluster.layout.rank_ledger_replicas(index)
        self._revision = 0
        self._polls = {}

    def get_leader(self):
        return next(name for name in self._replicas if self._simulator.hosts[name].process)

    def is_electing(self):
        return self.get_leader() != self._replicas[0] and self._cluster.get_failure_age_ns() < SHARD_ELECTION_NS

    def create_program(self, program, placement):
        self.programs[program.id] = program
        if placement is not None:
            self.place_program(placement)
        self._increment_revision()

    def handle_request(self, request, reply):
        if isinstance(request, ledger_api.GetShardStatus):
            self._polls[reply] = request
            wait_ns = request.wait_ms * MILLISECOND * (request.revision == self._revision)
            self._call_later(max(wait_ns, SHARD_COMMIT_NS), self._answer_poll, reply)
        elif isinstance(request, ledger_api.GetDemand):
            if program := self.programs.get(request.program_id):
                self._send(reply, ledger_api.ProgramDemand(program.user, program.demand))
        else:
            self._call_later(SHARD_COMMIT_NS, self.place_program, request)
            self._call_later(SHARD_COMMIT_NS, self._send, reply, None)

    def place_program(self, request):
        program = self.programs.get(request.program_id)
        if program is None or program.is_sampling or request.version <= program.version:
            return
        program.version, program.placement = request.version, request.placement
        routes = request.placement.routes if request.placement else ()
        processors = {processor for edge in routes for route in edge for processor in route}
        program.workers = {self._cluster.layout.processor_workers[processor] for processor in processors}
        self.update_run(program)

    def update_run(self, program):
        now_ns = self._simulator.time_ns
        program.elapsed_ns = program.get_elapsed_ns(now_ns)
        is_running = program.workers and program.workers.isdisjoint(self._cluster.dead_workers)
        program.resumed_ns = now_ns if is_running else None
        if is_running:
            self._call_later(program.duration_ns - program.elapsed_ns, self._finish_operations, program)

    def _finish_operations(self, program):
        if not program.is_sampling and program.get_elapsed_ns(self._simulator.time_ns) >= program.duration_ns:
            program.is_sampling, program.workers, program.resumed_ns = True, set(), None
            self._cluster.counts["completed"] += 1
            self._increment_revision()
            self._call_later(SAMPLING_NS, self._finish_sampling, program)

    def _finish_sampling(self, program):
        self._finished_programs[program.id] = self.programs.pop(program.id)
        self._call_later(CLOSING_NS, self._finished_programs.pop, program.id)
        self._increment_revision()

    def _increment_revision(self):
        self._revision += 1
        for reply in list(self._polls):
            self._answer_poll(reply)

    def _answer_poll(self, reply):
        if (request := self._polls.pop(reply, None)) is not None:
            self._send(reply, self._build_status(request))

    def _build_status(self, request):
        cluster, now_ns = self._cluster, self._simulator.time_ns
        workers = set().union(*(program.workers for program in self.programs.values()))
        user_bytes = Counter()
        for program in (*self.programs.values(), *self._finished_programs.values()):
            user_bytes[program.user] += estimate_state_bytes(program.demand.operation_count)
        return ledger_api.ShardStatus(
            leader=self.get_leader(),
            revision=self._revision,
            time_ns=now_ns,
            programs=[
                ledger_api.ProgramProgress(
                    program.id,
                    program.version,
                    program.demand.operation_count * program.get_elapsed_ns(now_ns) // program.duration_ns,
                    0,
                    0,
                    program.is_sampling,
                )
                for program in self.programs.values()
            ],
            workers={worker: cluster.build_worker_status(worker) for worker in workers - request.omitted_workers},
            silent_workers=sorted(workers & cluster.get_silent_workers()),
            counters={f"counter_{index}": now_ns for index in range(12)} | {"remote_operations": now_ns // 50_000},
            commit_latency_ns=SHARD_COMMIT_NS,
            last_commit_latency_ns=SHARD_COMMIT_NS,
            free_disk_bytes=1 << 40,
            retention_s=None,
            finished_ids=list(self._finished_programs),
            memory=ledger_api.MemoryStatus(MEMORY_BUDGET_BYTES, user_bytes),
        )

    def _send(self, reply, value):
        self._simulator.hosts[self.get_leader()].process.local_time_ns = self._simulator.time_ns
        reply.send(value)

    def _call_later(self, delay_ns, callback, *arguments):
        self._simulator.schedule(self._simulator.time_ns + delay_ns, callback, *arguments)


class ModelNode:
    """A worker or a ledger replica."""

    def __init__(self, environment, cluster):
        self._environment, self._cluster = environment, cluster

    def handle_message(self, sender, payload):
        request, reply = decode_request(self._environment, sender, payload, _decoder)
        name = self._environment.name
        if isinstance(request, ledger_api.GetWorkerStatus):
            reply.send(self._cluster.build_worker_status(get_node_index(name)))
            return
        shard = self._cluster.shards[get_node_index(name)]
        leader = None if shard.is_electing() else shard.get_leader()
        if isinstance(request, GetReplicaStatus):
            reply.send(ReplicaStatus(leader, 1, leader == name, True, 0, 1 << 40))
        elif leader == name:
            shard.handle_request(request, reply)
        else:
            reply.redirect(leader)

    def advance(self):
        return self._environment.read_clock() + 60 * SECOND


class ModelCluster:
    """Five coordinators, and the shards and workers of `spec`."""

    def __init__(self, spec, worker_count, shard_count, settings, slowdown, is_regional):
        fields = {
            "shard_count": shard_count,
            "gateway_count": GATEWAYS_PER_COORDINATOR,
            "has_regional_schedulers": is_regional,
        }
        layout = build_layout(spec, worker_count, True, None, settings=settings, **fields)
        self.layout = layout
        self.simulator = simulator = Simulator(1, 1300_000)
        self.counts = Counter()
        self.latencies_ns = defaultdict(list)
        self._choosers = itertools.cycle(
            [SchedulerChooser(lambda: simulator.time_ns / SECOND) for _ in layout.list_gateways()]
        )
        self.dead_workers = set()
        self._failed_ns = 0
        self._slowdown = slowdown
        self._credential_version = None
        self.catalog = self.layout.list_catalog_replicas()
        self.shards = [ModelShard(self, index) for index in range(shard_count)]
        for name in self.catalog:
            simulator.add_node(name, self._create_catalog)
        for name in layout.list_schedulers():
            simulator.add_node(name, lambda process: MeasuredScheduler(SlowEnvironment(process, slowdown), layout))
        replicas = [name for index in range(shard_count) for name in self.layout.list_ledger_replicas(index)]
        for name in replicas + self.layout.list_workers():
            simulator.add_node(name, lambda process: ModelNode(process, self))
        probe_interval_ns = compute_probe_interval_ns(
            settings.election_timeout_ms, len(layout.list_gateways()) + SAMPLER_COUNT
        )
        timeout_ns = round(GatewayLimits().backend_timeout_s * SECOND)
        self.client = SimulatedClient(simulator, self.layout.list_gateways(), probe_interval_ns, timeout_ns)
        self._refused_ns = self.refused_count = 0
        simulator.interceptor = self._count_frame

    def list_programs(self):
        return [program for shard in self.shards for program in shard.programs.values()]

    def list_replicas(self):
        return [node for node in map(self.simulator.get_node, self.catalog) if node]

    def get_leader(self):
        return next((node for node in self.list_replicas() if node.replica.is_leader), None)

    def get_failure_age_ns(self):
        return self.simulator.time_ns - self._failed_ns

    def get_silent_workers(self):
        return self.dead_workers if self.get_failure_age_ns() > WORKER_TIMEOUT_NS else set()

    def build_worker_status(self, worker):
        count = self.simulator.time_ns // (100 * MILLISECOND) * 40
        links = dict.fromkeys([2 * worker % 600, (2 * worker + 1) % 600], count)
        histogram = [count] * len(ledger_api.LATENCY_BUCKETS_MS)
        peers = self.layout.processor_workers if worker == self.layout.controller else [self.layout.controller]
        unreachable = sorted(self.get_silent_workers().intersection(peers))
        return ledger_api.WorkerStatus(
            1, 300_000, 0.5, 4_000_000, unreachable, count, 0, histogram, links, {worker: 2}, count
        )

    def kill_hosts(self, kills_leader):
        """Kill the coordinator of the catalog's leader or the next one, and 2% of the workers."""
        coordinator = (get_coordinator(self.get_leader().environment.name) + (not kills_leader)) % len(self.catalog)
        self.dead_workers = set(
            Random(3).sample(range(1, self.layout.worker_count), max(self.layout.worker_count // 50, 1))
        )
        self._failed_ns = self.simulator.time_ns
        for name in self.simulator.hosts:
            is_dead_worker = get_role(name) == "worker" and get_node_index(name) in self.dead_workers
            if is_dead_worker or get_coordinator(name) == coordinator:
                self.simulator.crash_node(name)
        for shard in self.shards:
            for program in shard.programs.values():
                shard.update_run(program)

    async def refresh_credentials(self):
        """Play one gateway's authenticator, with the requests that accompany its refresh."""
        credentials = catalog_api.Credentials(b"", {})
        while True:
            for request in (
                catalog_api.ListUnreachableShards(),
                catalog_api.GetExcludedDevices(),
            ):
                self.client.start_task(self.client.call(self.catalog, request, msgspec.Raw))
            request = catalog_api.GetCredentials(credentials.digest)
            update = await self.client.call(self.catalog, request, catalog_api.Credentials | None)
            credentials = credentials.apply_update(update)
            self._credential_version = credentials.version
            await self.client.sleep(CREDENTIAL_INTERVAL_NS)

    async def submit_program(self, program):
        try:
            if self.simulator.time_ns - self._refused_ns < PRECHECK_DURATION_S * SECOND:
                await self._call_scheduler(catalog_api.CheckAdmission(program.user), NoneType)
            request = catalog_api.AdmitProgram(
                program.id, program.user, program.demand, None, 0, self._credential_version
            )
            sent_ns = self.simulator.time_ns
            placement = await self._call_scheduler(request, ledger_api.PlaceProgram | None)
            size = "large" if program.demand.operation_count >= MIN_LARGE_OPERATION_COUNT else "small"
            self.latencies_ns[size].append(self.simulator.time_ns - sent_ns)
        except ProgramRefusedError as error:
            if error.backlog_scope is None:
                self._refused_ns = self.simulator.time_ns
            self.refused_count += 1
            self.counts["refused: " + error.message.partition(":")[0]] += 1
            return
        await self.client.sleep(SHARD_COMMIT_NS)
        self.shards[self.layout.get_shard(program.id)].create_program(program, placement)

    async def poll_status(self):
        version = None
        while True:
            status = await self.client.call(self.catalog, catalog_api.GetClusterStatus(version), ClusterStatus)
            version = status.devices_version
            await self.client.sleep(STATUS_INTERVAL_NS)

    def list_schedulers(self):
        return [
            node for name in self.layout.list_schedulers() if (node := self.simulator.get_node(name)) and node.is_active
        ]

    async def _call_scheduler(self, request, response_type):
        call = functools.partial(self.client.call, request=request, response_type=response_type)
        return await next(self._choosers).call_scheduler(call, self.layout, request)

    def _count_frame(self, source, destination, payload):
        for name, peer in ((source, destination), (destination, source)):
            node = self.simulator.get_node(name) if name in self.catalog else None
            if node and node.replica.is_leader:
                totals[f"{get_role(peer)} frames"] += 1
                totals[f"{get_role(peer)} kB"] += len(payload) / 1000
        return payload

    def _create_catalog(self, process):
        storage = MemoryStorage(lambda callback: process.call_later(2 * MILLISECOND, callback), MemoryDisk())
        return MeasuredCatalog(SlowEnvironment(process, self._slowdown), self.layout, storage, b"admin")


def compile_demands(workload, spec):
    if workload != "adjacent":
        jobs = [chain[0] for chain in itertools.islice(ServiceStream(testbed=spec).iterate_chains(), DEMAND_COUNT)]
        jobs = [job for job in jobs if workload == "service" or job.submission.name.startswith("small")]
    else:
        jobs = generate_workload(workload, WorkloadOptions(testbed=spec, burst=DEMAND_COUNT, duration_s=0)).jobs
    testbed = Testbed(spec)
    return [compile_submission(job.submission, testbed).demand for job in jobs]


async def generate_load(cluster, demands, rate):
    random, users = Random(1), [f"user-{rank}" for rank in range(USER_COUNT)]
    weights = [1 / rank for rank in range(1, USER_COUNT + 1)]
    network = Network(build_route_model(cluster.layout, False))
    while True:
        demand, user = random.choice(demands), random.choices(users, weights)[0]
        duration_ns = round(CONTENTION_FACTOR * estimate_nominal_times(network, demand)[1] * SECOND)
        cluster.client.start_task(
            cluster.submit_program(ModelProgram(random.randbytes(12).hex(), user, demand, duration_ns))
        )
        await cluster.client.sleep(round(random.expovariate(rate) * SECOND))


def measure_window(cluster, duration_s):
    """Print the window's costs, and return the mean number of programs that made progress."""
    counts, environments = (
        cluster.counts,
        [node.environment for node in (*cluster.list_replicas(), *cluster.list_schedulers())],
    )
    cluster.latencies_ns.clear()
    totals.clear()
    counts.clear()
    for environment in environments:
        environment.cpu_ns = environment.busy_ns = 0
    running_counts = []
    for _ in range(4 * duration_s):
        cluster.simulator.run_for(SECOND // 4)
        running_counts.append(sum(program.resumed_ns is not None for program in cluster.list_programs()))
    leader, programs = cluster.get_leader(), cluster.list_programs()
    stalled_count = sum(not program.workers.isdisjoint(cluster.dead_workers) for program in programs)
    print(
        f"{cluster.simulator.time_ns / SECOND:.0f} s, {leader.environment.name if leader else 'no leader'}: "
        f"{running_counts[-1]} of {len(programs)} running, {stalled_count} on dead workers; CPU ms/s "
        f"{[round(item.cpu_ns / MILLISECOND / duration_s) for item in environments]}, busy % "
        f"{[round(100 * item.busy_ns / SECOND / duration_s) for item in environments]}; per second",
        {name: round(count / duration_s) for name, count in sorted((totals | counts).items())},
    )
    for size, latencies_ns in sorted(cluster.latencies_ns.items()):
        percentiles_ms = np.percentile(latencies_ns, [50, 90, 99]) / MILLISECOND
        print(f"admission of {size} programs: median, p90 and p99 of {percentiles_ms.round().tolist()} ms")
    return statistics.mean(running_counts)


def print_placement_quality(cluster):
    leader = cluster.get_leader().leader
    tables = [node.scheduler.reconciler.table for node in cluster.list_schedulers() or [leader]]
    loads = np.concatenate([item.utilization for item in leader.list_loads()])
    programs = [program for table in tables for program in table.list_running() if not program.is_foreign]
    hop_count = statistics.mean(program.plan.footprint.mean_hop_count for program in programs)
    print(f"{hop_count:.3f} hops; link load {loads.mean():.2f}, deviation {loads.std():.3f}, highest {loads.max():.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=100, help="programs per second")
    parser.add_argument("--workload", choices=["adjacent", "service", "small"], default="service")
    parser.add_argument("--testbed", choices=BUILT_IN_TESTBEDS, default="xlarge")
    parser.add_argument("--processors", type=int, help="replace the testbed's grid by one of 32 columns")
    parser.add_argument("--single", action="store_true", help="schedule in the catalog's leader, not by region")
    parser.add_argument("--workers", type=int, default=56)
    parser.add_argument("--shards", type=int, default=37)
    parser.add_argument("--slowdown", type=float, default=0, help="a host's CPU time per CPU time of this machine")
    parser.add_argument("--fail", choices=["leader", "follower"], help="then kill its coordinator and some workers")
    parser.add_argument("--warm-up", type=int, default=WARM_UP_S, help="simulated seconds")
    parser.add_argument("--window", type=int, default=WINDOW_S, help="simulated seconds")
    parser.add_argument("--profile", choices=["catalog", "scheduler"])
    parser.add_argument("--set", action="append", default=[], metavar="NAME=JSON")
    options = parser.parse_args()
    overrides = {name: json.loads(value) for name, value in (item.split("=") for item in options.set)}
    spec = BUILT_IN_TESTBEDS[options.testbed]
    if count := options.processors:
        spec = msgspec.structs.replace(spec, processor_count=count, links=build_grid_links(count // 32, 32))
    settings = msgspec.structs.replace(build_default_settings(spec), election_timeout_ms=ELECTION_TIMEOUT_MS)
    settings = msgspec.structs.replace(settings, **overrides)
    cluster = ModelCluster(spec, options.workers, options.shards, settings, options.slowdown, not options.single)
    for rank in range(USER_COUNT):
        request = catalog_api.CreateUser(catalog_api.User(f"user-{rank}"), hash_token(f"user-{rank}"))
        cluster.client.start_task(cluster.client.call(cluster.catalog, request, catalog_api.User))
    cluster.simulator.run_for(12 * SECOND)
    cluster.client.start_task(generate_load(cluster, compile_demands(options.workload, spec), options.rate))
    cluster.client.start_task(cluster.poll_status())
    for _ in cluster.layout.list_gateways():
        cluster.client.start_task(cluster.refresh_credentials())
    gc.freeze()
    # As in a busy node, only young collections run.
    gc.set_threshold(YOUNG_OBJECT_COUNT, 2**31 - 1, 2**31 - 1)
    cluster.simulator.run_for(options.warm_up * SECOND)
    if options.profile:
        {"catalog": MeasuredCatalog, "scheduler": MeasuredScheduler}[options.profile].profile = profile = (
            cProfile.Profile()
        )
    running_count = measure_window(cluster, options.window)
    print_placement_quality(cluster)
    if options.fail:
        cluster.kill_hosts(options.fail == "leader")
        shares = [measure_window(cluster, 1) / running_count for _ in range(FAILURE_WINDOW_S)]
        lost_s = sum(max(1 - share, 0) for share in shares)
        print(
            f"lost {lost_s:.1f} s of work and {cluster.refused_count} programs; by second:",
            *map("{:.0%}".format, shares),
        )
    if options.profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats(70)


if __name__ == "__main__":
    main()
