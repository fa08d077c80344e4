"""In-memory stand-ins for the catalog, the ledger shards and the compiler pool."""

import asyncio
import math
import re
import time
from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

import msgspec

from qlease.catalog.status import ClusterStatus, LinkSummary, ProcessorSummary, ShardSummary
from qlease.compiler.payload import FORECAST_PREFIX, CompileRequest, encode_compile_request
from qlease.compiler.pipeline import compile_payload
from qlease.compiler.submission import decode_submission
from qlease.ledger.stored.pages import PAGE_ROW_COUNT
from qlease.model.errors import ConflictError, NotFoundError, UnavailableError
from qlease.model.program import FINAL_STATES, Placement, PointRange, ProgramStatus
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.catalog_api import Credentials, ExcludedDevices, MapProgress, Retention, User
from qlease.protocol.estimates import AdmissionEstimate, RunForecast, RuntimeCosts
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS, StoredRefusal
from qlease.protocol.program_codec import decode_summary
from qlease.protocol.tokens import hash_token
from qlease.runtime.step_meter import LongestStep

OPERATION_COUNT = 10
SOURCE = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2];' + "cx q[0], q[1];" * 8 + "measure q -> c;"
# The real compiler's output, so that a change of its format fails these tests too.
COMPILER_OUTPUT = compile_payload(
    encode_compile_request(
        msgspec.json.encode({"source": SOURCE, "partition": [0, 1], "shots": 64}), BUILT_IN_TESTBEDS["small"]
    )
)


class FakePage(NamedTuple):
    lines: bytes
    next_start: int
    is_last: bool


class FakeReplicaStatus(NamedTuple):
    is_leader: bool
    is_voter: bool = True
    term: int = 3
    applied_index: int = 70
    free_disk_bytes: int = 1 << 30
    storage: None = None
    election_counts: Mapping[str, int] = MappingProxyType({"silence": 2})


class FakePool:
    """Returns one fixed program. `blockers` holds a source until its event is set, and `errors` fails one."""

    def __init__(self):
        self.has_processes = True
        self.sources = []
        self.blockers = {}
        self.errors = {}

    async def start(self):
        pass

    def reserve_processes(self, process_count):
        pass

    def count_long_jobs(self, min_cpu_s):
        return math.inf

    async def run(self, payload, timeout_s):
        if payload.startswith(FORECAST_PREFIX):
            return msgspec.msgpack.encode(RunForecast(3.0, 0.05, 0.98))
        source = decode_submission(msgspec.msgpack.decode(payload, type=CompileRequest).body).source
        self.sources.append(source)
        while source in self.blockers and not self.blockers[source].is_set():
            await asyncio.sleep(0.002)
        if source in self.errors:
            raise self.errors[source]
        return COMPILER_OUTPUT


class FakeCluster:
    """Replaces `AsyncRequestClient`. `interceptors[request type]` runs first, and may raise or delay."""

    def __init__(self, layout):
        self.layout = layout
        self.users = {"admin": User("admin", "admin"), "alice": User("alice"), "bob": User("bob")}
        self.token_hashes = {name: hash_token(f"{name}-token") for name in self.users}
        self.programs = {}
        self.digests = {}
        self.tombstones = set()
        self.refusal_times = {}
        self.requests = []
        self.interceptors = {}
        self.unreachable_replicas = set()
        self.unreachable_shards = []
        self.excluded_devices = ExcludedDevices()
        self.status = build_cluster_status(layout)
        self.line_padding = 0
        self.retention = Retention()

    def fail_requests(self, request_type, error):
        async def raise_error(request):
            raise error

        self.interceptors[request_type] = raise_error

    def list_requests(self, request_type):
        return [request for _, request in self.requests if type(request) is request_type]

    def add_program(self, program_id, user="alice", **fields):
        defaults = dict.fromkeys(ProgramStatus.__struct_fields__) | {
            field: 0 for field in ProgramStatus.__struct_fields__ if field.endswith("_count")
        }
        defaults |= {"state": "queued", "submitted_at": 1000.0 + len(self.programs), "operation_count": OPERATION_COUNT}
        defaults |= {"id": program_id, "user": user, "executions": 1, "estimated_fidelity": 1.0, "shots": 64}
        self.programs[program_id] = ProgramStatus(**defaults | fields)

    def update_program(self, program_id, **fields):
        self.programs[program_id] = msgspec.structs.replace(self.programs[program_id], **fields)

    async def call(self, replicas, request, response_type, timeout_s):
        request = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request))
        self.requests.append((replicas, request))
        await asyncio.sleep(0)
        if interceptor := self.interceptors.get(type(request)):
            await interceptor(request)
        name = re.sub("(?<!^)(?=[A-Z])", "_", type(request).__name__).lower()
        handler = getattr(self, f"_{name}", None)
        return await handler(request, replicas) if handler else None

    async def _get_change_count(self, request, replicas):
        return 7

    async def _get_credentials(self, request, replicas):
        users = {token_hash: self.users[name] for name, token_hash in self.token_hashes.items() if token_hash}
        digest = msgspec.msgpack.encode(users)
        return None if digest == request.known_digest else Credentials(digest, users)

    async def _create_user(self, request, replicas):
        if request.user.name in self.users:
            raise ConflictError("the name is taken")
        self.token_hashes[request.user.name] = request.token_hash
        self.users[request.user.name] = request.user
        return request.user

    async def _update_user(self, request, replicas):
        name = request.user.name
        if name not in self.users:
            raise NotFoundError(f"user {name!r} does not exist")
        changes = {field: getattr(request.user, field) for field in request.fields}
        self.users[name] = msgspec.structs.replace(self.users[name], **changes)
        return self.users[name]

    async def _set_token(self, request, replicas):
        self.token_hashes[request.name] = request.token_hash
        return self.users[request.name]

    async def _set_retention_period(self, request, replicas):
        self.retention = self.retention.replace_period(request.retention_s, 0)
        if not self.unreachable_shards:
            self.retention = Retention(*[request.retention_s] * 2, *[self.retention.version] * 2)

    async def _get_retention(self, request, replicas):
        return self.retention

    async def _list_unreachable_shards(self, request, replicas):
        return self.unreachable_shards

    async def _get_excluded_devices(self, request, replicas):
        return self.excluded_devices

    async def _list_users(self, request, replicas):
        return list(self.users.values())

    async def _estimate_program(self, request, replicas):
        return AdmissionEstimate(Placement((4, 5), (((4, 5),),)), 1.0, 0.0, 0.09, RuntimeCosts(1.0, 0.0, 0))

    async def _get_cluster_status(self, request, replicas):
        self.status = msgspec.structs.replace(self.status, time=self.status.time + 1)
        self.status = msgspec.structs.replace(self.status, devices_version=str(self.status.time))
        return self.status

    async def _list_changes(self, request, replicas):
        raise UnavailableError("tests/gateway/test_program_index.py tests the index on real shards")

    async def _get_replica_status(self, request, replicas):
        if replicas[0] in self.unreachable_replicas:
            raise UnavailableError("timed out")
        return FakeReplicaStatus(is_leader=replicas[0].endswith("-c0"))

    async def _get_longest_step(self, request, replicas):
        if replicas[0] in self.unreachable_replicas:
            raise UnavailableError("timed out")
        return LongestStep(0.001, 0.001)

    async def _create_program(self, request, replicas):
        assert replicas == self.layout.rank_ledger_replicas(self.layout.get_shard(request.program_id))
        if request.program_id not in self.programs.keys() | self.tombstones:
            if self.refusal_times.get(request.program_id, request.seen_refusal_us) != request.seen_refusal_us:
                raise UnavailableError("the key was refused after this request arrived")
            points = decode_summary(request.program).circuit.points
            point_range = points and PointRange(points.first, points.count, points.total)
            self.add_program(request.program_id, request.user, points=point_range)
            self.digests[request.program_id] = request.digest
        return self._find_program(request)

    async def _refuse_program(self, request, replicas):
        self.refusal_times[request.program_id] = time.monotonic_ns() // 1000
        return self.programs.get(request.program_id)

    async def _get_refusal(self, request, replicas):
        time_us = self.refusal_times.get(request.program_id)
        return time_us and StoredRefusal(time_us, time.monotonic() - time_us / 1e6)

    async def _abandon_program(self, request, replicas):
        if request.program_id not in self.programs:
            self.tombstones.add(request.program_id)

    async def _has_tombstone(self, request, replicas):
        return request.program_id in self.tombstones

    async def _get_program(self, request, replicas):
        if request.wait_ms and self._find_program(request).state not in FINAL_STATES:
            await asyncio.sleep(0.01)
        return self._find_program(request)

    async def _list_programs(self, request, replicas):
        programs = [
            program
            for program in self.programs.values()
            if replicas == self.layout.rank_ledger_replicas(self.layout.get_shard(program.id))
            and request.user in (None, program.user)
            and not (request.is_unfinished and program.state in FINAL_STATES)
            and (request.before is None or program.submitted_at < request.before)
        ]
        return sorted(programs, key=lambda program: -program.submitted_at)[: request.limit]

    async def _cancel_program(self, request, replicas):
        if self._find_program(request).state not in FINAL_STATES:
            self.update_program(request.program_id, state="cancelled")
        return self._find_program(request)

    async def _delete_program(self, request, replicas):
        del self.programs[self._find_program(request).id]
        self.tombstones.add(request.program_id)

    async def _read_results(self, request, replicas):
        program = await self._get_program(request, replicas)
        lines, end = self._format_lines(request, program.acknowledged_operation_count)
        return FakePage(lines, end, program.state in FINAL_STATES and end >= program.acknowledged_operation_count)

    async def _read_pairs(self, request, replicas):
        program = self._find_program(request)
        lines, end = self._format_lines(request, program.heralded_pair_count)
        return FakePage(lines, end, end >= program.heralded_pair_count)

    def _format_lines(self, request, count):
        end = max(request.start, min(count, request.start + PAGE_ROW_COUNT))
        padding = b" " * self.line_padding
        return b"".join(b'{"sequence":%d}%s\n' % (index, padding) for index in range(request.start, end)), end

    def _find_program(self, request):
        program = self.programs.get(request.program_id)
        if request.program_id in self.tombstones and getattr(request, "digest", None) is not None:
            raise ConflictError("the program of the idempotency key was deleted")
        if program is None or request.user not in (None, program.user):
            raise NotFoundError(f"program {request.program_id} does not exist")
        if getattr(request, "digest", None) not in (None, self.digests.get(program.id)):
            raise ConflictError("the idempotency key was used for another submission")
        return program


def build_cluster_status(layout):
    """Return the status of an idle, healthy cluster."""
    link_load = {"capacity": 500.0, "herald_rate": 0.0, "planned_load": 0.0, "backlog_s": 0.0}
    slots = {"slot_count": 8, "occupied_slot_count": 0, "data_qubit_count": 256, "used_data_qubit_count": 0}
    in_service = {"is_down": False, "is_drained": False}
    shard_load = {"program_count": 0, "counters": {}, "commit_latency_ms": 3.0, "free_disk_bytes": 1 << 30}
    empty_values = {"counters": {}, "rates": {}, "refusal_counts": {}, "retention_s": None, "map": MapProgress()}
    for field in msgspec.structs.fields(ClusterStatus):
        empty_values.setdefault(field.name, 0 if field.type in (int, float) else [])
    values = {
        "leader": "catalog-c0",
        "time": 2000.0,
        "added_latency_counts": [0] * len(LATENCY_BUCKETS_MS),
        "links": [LinkSummary(ends=ends, **link_load, **in_service) for ends in layout.testbed.links],
        "processors": [
            ProcessorSummary(index=index, program_count=0, round_trip_ms=5.0 + index % 21, **slots, **in_service)
            for index in range(layout.testbed.processor_count)
        ],
        "shards": [
            ShardSummary(index=index, leader=f"ledger-{index}-c0", is_reachable=True, **shard_load)
            for index in range(layout.shard_count)
        ],
    }
    return ClusterStatus(**empty_values | values)
