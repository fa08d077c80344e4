"""The fault campaign, with a retention period that is withdrawn while the store is slow, and a copy of the cluster.

The copy runs beside the original on the same objects. It deletes programs, and may take over.

python -m tests.archive.copy_campaign FIRST_SEED SEED_COUNT
"""

import contextlib
from collections import Counter
from types import NoneType

from qlease.ledger.archive.eraser import SWEEP_DELAY_S
from qlease.ledger.archive.reader import ArchivedProgram, ArchiveReader
from qlease.ledger.archive.registry import get_creator
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.stored.programs import ClosedProgram, list_row_keys
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.catalog_api import SetArchivePolicy, SetRetentionPeriod
from qlease.verify.simulated_cluster import SimulatedCluster
from tests.archive import harness
from tests.archive.fault_campaign import DURATION_NS, SETTLING_TIMEOUT_NS, Campaign, is_settled, run_seeds
from tests.raft.disks import restore_disk

POLL_INTERVAL_NS = 10 * MILLISECOND


def locate_program(cluster, leader, job):
    """Read through the leader's rows at once, whatever faults the store has."""
    reader = ArchiveReader(leader.state, cluster.object_store.open_without_faults)
    return LedgerQueries(leader.state, reader).locate_stored_program(job.id)


async def wait_for_leaders(cluster, condition=lambda leader: True):
    """Return the leader of each group, once all have one for which `condition` holds."""
    while True:
        names = list(map(cluster.find_leader, cluster.groups))
        if all(names) and all(map(condition, leaders := list(map(cluster.simulator.get_node, names)))):
            return leaders
        await cluster.client.sleep(POLL_INTERVAL_NS)


async def take_over_archive(cluster):
    for group in cluster.groups[1:]:
        while True:
            with contextlib.suppress(ConflictError):
                await cluster.client.call(group, api.TakeOverArchive(), NoneType)
                break
            await cluster.client.sleep(SECOND)


class CopyCampaign(Campaign):
    def __init__(self, seed):
        super().__init__(seed)
        self.seed, self.copy, self.is_copy_running = seed, None, True
        self.will_take_over = self.random.random() < 0.4
        # With a retention period, and in a copy that takes over, any program may be deleted.
        self.is_expiring = self.has_copy_retention = False
        # The programs that were closed when the copy was made, and those of them that were archived.
        self.copied_jobs, self.archived_ids = [], set()
        self.copy_deleted_ids, self.user_deleted_ids = set(), set()

    def run(self):
        for task in (self._change_retention(), self._create_copy()):
            self.user_count += 1
            self.cluster.client.start_task(task)
        return super().run()

    def _list_actions(self):
        """Most programs are left for retention and for the copy."""
        actions = super()._list_actions()
        return actions if self.random.random() < 0.4 else [item for item in actions if item != self._delete_program]

    def _list_deletable_ids(self):
        is_open = self.is_expiring or (self.will_take_over and self.has_copy_retention)
        return {job.id for job in self.cluster.jobs} if is_open else self.deleting_ids

    async def _delete_program(self, job, _):
        self.deleting_ids.add(job.id)
        with contextlib.suppress(NotFoundError):
            await self._call_shard(job, api.DeleteProgram(job.id, job.user), NoneType)
            self.user_deleted_ids.add(job.id)
        self.deleted_ids.add(job.id)
        self.counts["deleted"] += 1

    async def _change_retention(self):
        """A program that exists when its shard has applied the end of the period must stay."""
        cluster, random, store = self.cluster, self.random, self.cluster.object_store
        # After `DURATION_NS`, no other job of the archiver waits for the slow store first.
        await cluster.client.sleep(random.randrange(DURATION_NS * 2 // 3, DURATION_NS * 2))
        while not all(job.is_done for job in cluster.jobs):
            await cluster.client.sleep(100 * MILLISECOND)
        store.extra_latency_ns, self.is_expiring = random.choice((0, SECOND, 4 * SECOND, 8 * SECOND)), True
        await cluster.client.call(cluster.groups[0], SetRetentionPeriod(random.choice((1, 10, 20))), NoneType)
        await cluster.client.sleep(random.randrange(4 * SECOND))
        await cluster.client.call(cluster.groups[0], SetRetentionPeriod(random.choice((None, 1e6))), NoneType)
        version = (await wait_for_leaders(cluster))[0].state.administration.retention.version
        for shard, group in enumerate(cluster.groups[1:]):
            while not (name := cluster.find_leader(group)) or (
                (leader := cluster.simulator.get_node(name)).state.record.retention_version < version
            ):
                await cluster.client.sleep(POLL_INTERVAL_NS)
            for job in (job for job in cluster.jobs if self._get_shard(job) == shard):
                if isinstance(locate_program(cluster, leader, job), bytes) and job.id not in self.deleting_ids:
                    self.deleting_ids.add(job.id)
                    self.counts["expired"] += 1
        store.extra_latency_ns, self.is_expiring = 0, False
        self.user_count -= 1

    async def _create_copy(self):
        cluster, random = self.cluster, self.random
        await cluster.client.sleep(random.randrange(5 * SECOND, DURATION_NS * 2 // 3))
        is_aimed = random.random() < 0.5
        while True:
            leaders = await wait_for_leaders(cluster, lambda leader: cluster.can_write(leader.replica.name))
            is_moving = any(leader.archive.reader.rows.find_pending_bundle() for leader in leaders[1:])
            if is_moving or not is_aimed or cluster.time_ns > DURATION_NS * 2 // 3:
                break
            await cluster.client.sleep(random.randrange(10 * POLL_INTERVAL_NS))
        self.counts["copy during a move"] += is_moving
        for job in filter(lambda job: job.status, cluster.jobs):
            if isinstance(program := locate_program(cluster, leaders[1 + self._get_shard(job)], job), ClosedProgram):
                self.copied_jobs.append(job)
                self.archived_ids.update([job.id] * isinstance(program, ArchivedProgram))
        self._start_copy([leader.replica.name for leader in leaders])
        self.copy.client.start_task(self._use_copy())

    def _start_copy(self, leader_names):
        """Copy the directory if every replica is healthy and a draw says so. Otherwise restore the leaders' disks."""
        cluster, copy = self.cluster, SimulatedCluster(self.cluster.layout, self.seed + (1 << 32))
        is_healthy = all(cluster.is_voter(name) and cluster.can_write(name) for name in cluster.disks)
        is_restore = not is_healthy or self.random.random() < 0.5
        copy.object_store.objects = cluster.object_store.objects
        copy.object_store.directory_id = "" if is_restore else "copy"
        copy.object_store.latency_ns = (0, self.random.choice((30 * MILLISECOND, SECOND)))
        for group, leader_name in zip(cluster.groups, leader_names, strict=True):
            for member_id, name in enumerate(group, 1):
                copy.crash_node(name)
                disk = cluster.disks[leader_name if is_restore else name]
                copy.disks[name] = restore_disk(disk, member_id, 99) if is_restore else disk.clone()
                copy.start_node(name)
        self.copy = copy
        self.counts["restore" if is_restore else "directory copy"] += 1
        self._advance_copy()

    def _advance_copy(self):
        if self.is_copy_running:
            self.copy.simulator.run_for(POLL_INTERVAL_NS)
            self.cluster.simulator.schedule(self.cluster.time_ns + POLL_INTERVAL_NS, self._advance_copy)

    async def _use_copy(self):
        copy, random = self.copy, self.random
        actions = ["delete"] * 4 + random.sample(["retention", "no archive"], random.randrange(3))
        actions += ["take over"] * self.will_take_over
        for action in random.sample(actions, len(actions)):
            await copy.client.sleep(random.randrange(3 * SECOND))
            if action == "delete" and self.copied_jobs:
                await self._delete_in_copy(random.choice(self.copied_jobs))
            elif action == "retention":
                self.has_copy_retention = True
                await copy.client.call(copy.groups[0], SetRetentionPeriod(random.choice((1, 15))), NoneType)
            elif action == "no archive":
                await copy.client.call(copy.groups[0], SetArchivePolicy(None), NoneType)
            elif action == "take over":
                await take_over_archive(copy)
            self.counts[f"{action} in the copy"] += 1
        self.user_count -= 1

    async def _delete_in_copy(self, job):
        self.copy_deleted_ids.add(job.id)
        self.deleting_ids.update([job.id] * self.will_take_over)
        with contextlib.suppress(NotFoundError, ConflictError):
            request = api.DeleteProgram(job.id, None)
            await self.copy.client.call(self.copy.groups[1 + self._get_shard(job)], request, NoneType)

    def _finish_run(self):
        cluster, copy = self.cluster, self.copy
        cluster.simulator.run_for((SWEEP_DELAY_S + 10) * SECOND)
        self.is_copy_running = False
        if self.will_take_over:
            # The copy no longer follows the original, whose users have deleted programs since.
            copy.client.run_task(take_over_archive(copy), harness.TIMEOUT_NS)
        copy.object_store.latency_ns = (0, MILLISECOND)
        # A job that has failed waits up to 30 s.
        copy.simulator.run_for(35 * SECOND)
        self._check_copy()
        self._remove_objects_of_copy()
        if self.will_take_over:
            cluster.client.run_task(take_over_archive(cluster), harness.TIMEOUT_NS)
            harness.restart_shard(cluster)
            assert cluster.simulator.wait_until(lambda: is_settled(cluster), SETTLING_TIMEOUT_NS, 2 * SECOND)
            for job in cluster.jobs:
                if isinstance(locate_program(cluster, harness.get_leader(cluster, self._get_shard(job)), job), bytes):
                    self.deleting_ids.update({job.id} & self._list_deletable_ids())
        super()._finish_run()

    def _check_copy(self):
        """Each program is whole or was deleted by someone, the original's deletions hold, and the quota is exact."""
        copy, expected_bytes = self.copy, Counter()
        leaders = [harness.get_leader(copy, shard) for shard in range(copy.layout.shard_count)]
        for job in self.cluster.jobs:
            program = locate_program(copy, leaders[self._get_shard(job)], job)
            if isinstance(program, bytes):
                assert self.has_copy_retention or job.id in self.deleting_ids | self.copy_deleted_ids
            elif program is not None:
                expected_bytes[job.user] += program.stored_bytes
            if isinstance(program, ArchivedProgram):
                assert job.id not in self.user_deleted_ids & self.archived_ids
                assert None not in map(program.read_row, list_row_keys(program))
        assert +expected_bytes == sum((Counter(leader.state.record.user_bytes) for leader in leaders), Counter())

    def _remove_objects_of_copy(self):
        """The original must not need them, and its checks expect only its own."""
        objects, copy = self.cluster.object_store.objects, self.copy
        for shard in range(copy.layout.shard_count):
            instance_id = harness.get_leader(copy, shard).archive.reader.rows.find_lineage().instance_ids[-1]
            for name in harness.list_bundle_objects(self.cluster):
                prefix, _, object_name = name.removeprefix(f"{harness.URL}/").rpartition("/")
                if get_creator(prefix) == instance_id or object_name.startswith(f"{instance_id}."):
                    del objects[name]


if __name__ == "__main__":
    run_seeds(CopyCampaign)
