"""Users read, delete and resubmit programs while nodes and the object store fail.

python -m tests.archive.fault_campaign FIRST_SEED SEED_COUNT
"""

import contextlib
import sys
from collections import Counter
from random import Random
from types import NoneType

from qlease.model.errors import ArchiveDamagedError, ConflictError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.storage_usage import StorageUsage
from qlease.storage.replica_storage import DEFAULT_LIMITS
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.scenario import SMALL_LIMITS
from tests.archive import harness
from tests.verify.harness import build_line_testbed

DURATION_NS = 30 * SECOND
PROGRAM_COUNT = 20
# A program whose worker crashed stays in memory for 120 s.
SETTLING_TIMEOUT_NS = 300 * SECOND
NODE_FAULTS = ("crash", "kill", "pause", "partition", "one-way partition", "lossy network", "cluster restart")
DISK_FAULTS = ("empty disk", "rolled-back disk", "corrupt disk", "full disk")
STORE_FAULTS = {
    "failure_probability": (0.2, 1.0),
    "write_corruption_probability": (0.3, 1.0),
    "read_corruption_probability": (0.3,),
    "visibility_delay_ns": (SECOND, 5 * SECOND),
    "latency_ns": ((100 * MILLISECOND, SECOND), (0, 15 * SECOND)),
}


class Campaign:
    def __init__(self, seed):
        random = self.random = Random(seed)
        coordinator_count, shard_count = random.choice(((3, 1), (3, 1), (3, 2), (5, 1)))
        layout = build_layout(
            build_line_testbed(2), 1, coordinator_count=coordinator_count, shard_count=shard_count, settings=Settings()
        )
        self.cluster = SimulatedCluster(layout, seed, storage_limits=random.choice((DEFAULT_LIMITS, SMALL_LIMITS)))
        self.injector, self.auditor = FaultInjector(self.cluster, random), SimulatedAuditor(self.cluster)
        # The first of these has each program from before its deletion is sent, and the second from after it succeeded.
        self.deleting_ids, self.deleted_ids = set(), set()
        self.results, self.counts, self.user_count = {}, Counter(), PROGRAM_COUNT

    def run(self):
        cluster, random, simulator = self.cluster, self.random, self.cluster.simulator
        harness.set_archive(cluster, after_s=random.choice((0, 0, 5)))
        for _ in range(PROGRAM_COUNT):
            at_ns, executions = random.randrange(DURATION_NS * 2 // 3), random.choice((1, 1, 1, 30))
            job = harness.submit_program(cluster, f"user-{random.randrange(3)}", at_ns=at_ns, executions=executions)
            cluster.client.start_task(self._use_program(job))
        simulator.schedule(random.randrange(SECOND, DURATION_NS // 2), self.injector.copy_disks)
        for inject_fault in [self._inject_store_fault] * 4 + [self._inject_node_fault] * 3 + [self._aim_fault] * 4:
            simulator.schedule(random.randrange(SECOND, DURATION_NS), inject_fault)
        cluster.run_until(DURATION_NS + 10 * SECOND)
        harness.wait_until(cluster, lambda: not self.user_count)
        self._finish_run()
        return self.counts + self.injector.counts

    def _finish_run(self):
        assert self.cluster.simulator.wait_until(lambda: is_settled(self.cluster), SETTLING_TIMEOUT_NS, 2 * SECOND)
        self._check_final_state()

    def _inject_store_fault(self):
        store, simulator = self.cluster.object_store, self.cluster.simulator
        name = self.random.choice(list(STORE_FAULTS))
        if (previous := getattr(store, name)) not in STORE_FAULTS[name]:
            self.counts[name] += 1
            setattr(store, name, self.random.choice(STORE_FAULTS[name]))
            simulator.schedule(simulator.time_ns + self.random.randrange(5 * SECOND), setattr, store, name, previous)

    def _inject_node_fault(self):
        self.injector.inject_fault(self.random.choice(NODE_FAULTS + DISK_FAULTS), self.random.randrange(4 * SECOND))

    def _aim_fault(self, names=None):
        """Stop a leader soon after the next change of an object: before, during or after verification and commit."""
        cluster, random, simulator = self.cluster, self.random, self.cluster.simulator
        if names is not None and names != set(cluster.object_store.objects):
            leaders = list(filter(None, map(cluster.find_leader, cluster.groups[1:])))
            fault = (random.choice(("crash", "pause", "partition")), random.randrange(3 * SECOND), leaders)
            simulator.schedule(
                simulator.time_ns + random.randrange(80 * MILLISECOND), self.injector.inject_fault, *fault
            )
            self.counts["aimed"] += 1
        elif simulator.time_ns < DURATION_NS:
            simulator.schedule(simulator.time_ns + 5 * MILLISECOND, self._aim_fault, set(cluster.object_store.objects))

    async def _use_program(self, job):
        client, random = self.cluster.client, self.random
        while not job.is_done:
            await client.sleep(100 * MILLISECOND)
        actions = self._list_actions()
        while job.status is not None and client.time_ns < DURATION_NS + 5 * SECOND:
            try:
                await random.choice(actions)(job, job.id in self.deleted_ids)
            except ArchiveDamagedError as error:
                assert self.counts["read_corruption_probability"] or self.counts["visibility_delay_ns"], error
                self.counts["damage reported"] += 1
            await client.sleep(random.randrange(6 * SECOND))
        self.user_count -= 1

    def _list_actions(self):
        return [self._read_program] * 5 + [self._list_programs, self._submit_again] * 2 + [self._delete_program]

    def _list_deletable_ids(self):
        return self.deleting_ids

    async def _call_shard(self, job, request, response_type):
        return await self.cluster.client.call(self.cluster.groups[1 + self._get_shard(job)], request, response_type)

    def _get_shard(self, job):
        return self.cluster.layout.get_shard(job.id)

    async def _read_program(self, job, was_deleted):
        try:
            status, results = await job.fetch_status(), await job.fetch_results()
        except NotFoundError:
            assert job.id in self._list_deletable_ids()
        else:
            assert not was_deleted and status.counts == job.status.counts
            assert results == self.results.setdefault(job.id, results) and len(results) == status.operation_count
            self.counts["read"] += 1

    async def _list_programs(self, job, _):
        user, deleted_ids = self.random.choice((None, job.user)), set(self.deleted_ids)
        expected_ids = {
            item.id
            for item in self.cluster.jobs
            if item.status and user in (None, item.user) and self._get_shard(item) == self._get_shard(job)
        }
        listed_ids = [item.id for item in await self._call_shard(job, api.ListPrograms(user, 200), list[ProgramStatus])]
        assert expected_ids - self._list_deletable_ids() <= set(listed_ids) and deleted_ids.isdisjoint(listed_ids)
        assert len(listed_ids) == len(set(listed_ids))

    async def _submit_again(self, job, was_deleted):
        try:
            status = await self._call_shard(job, harness.build_creation(job), ProgramStatus)
        except ConflictError:
            assert job.id in self._list_deletable_ids()
        else:
            assert not was_deleted and status.submitted_at == job.status.submitted_at

    async def _delete_program(self, job, _):
        self.deleting_ids.add(job.id)
        with contextlib.suppress(NotFoundError):
            await self._call_shard(job, api.DeleteProgram(job.id, job.user), NoneType)
        self.deleted_ids.add(job.id)
        self.counts["deleted"] += 1

    def _check_final_state(self):
        cluster, contents, expected_bytes = self.cluster, harness.read_pack_contents(self.cluster), Counter()
        assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster)
        for job in (job for job in cluster.jobs if job.status):
            for check in (self._read_program, self._submit_again, self._list_programs):
                cluster.client.run_task(check(job, job.id in self.deleted_ids), harness.TIMEOUT_NS)
            program = harness.get_leader(cluster, self._get_shard(job)).queries.locate_program(job.id)
            assert (job.id.encode() in contents) == (not isinstance(program, bytes))
            expected_bytes[job.user] += getattr(program, "stored_bytes", 0)
        for group in cluster.groups[1:]:
            for user, usage in cluster.call(group, api.GetStorageUsage(None), dict[str, StorageUsage]).items():
                expected_bytes[user] -= usage.stored_bytes
        assert not any(expected_bytes.values())
        cluster.jobs = [job for job in cluster.jobs if job.id not in self.deleting_ids]
        assert self.auditor.audit_after_recovery().omit_explained_violations().violations == []


def is_settled(cluster):
    """Return whether only the archive's permanent rows remain on the leaders, and no recount is due."""
    leaders = [harness.get_leader(cluster, shard) for shard in range(cluster.layout.shard_count)]
    keys = (key for leader in leaders for key, _, _ in leader.storage.records.scan("", None, None, 1 << 30))
    is_busy = any(item.state.programs or item.archive.reader.rows.find_lineage().recount_groups for item in leaders)
    return all(key.startswith("archive-") for key in keys) and not is_busy


def run_seed(seed, campaign_type=Campaign):
    """Return how often each fault and action happened."""
    with harness.use_small_limits():
        return campaign_type(seed).run()


def run_seeds(campaign_type):
    totals = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        print(seed, flush=True)
        totals += run_seed(seed, campaign_type)
    print(dict(totals))


if __name__ == "__main__":
    run_seeds(Campaign)
