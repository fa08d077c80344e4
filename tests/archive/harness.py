"""Simulated clusters with an archive, and inspection of their objects."""

import contextlib
import io
from random import Random
from types import NoneType
from unittest import mock

import pytest
import zstandard

from qlease.ledger.archive import archiver, bundles, index, periods, tombstone_scan
from qlease.ledger.archive.eraser import SWEEP_DELAY_S
from qlease.ledger.archive.reader import ArchiveReader
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.archive import ArchiveStatus
from qlease.protocol.catalog_api import SetArchivePolicy, SetRetentionPeriod
from qlease.protocol.program_codec import encode_program
from qlease.protocol.storage_usage import StorageUsage
from qlease.storage.records import tombstones
from qlease.verify.circuits import generate_mirror_program
from tests.raft.disks import restore_disk

URL = "s3://bucket/prefix"
TIMEOUT_NS = 120 * SECOND


@contextlib.contextmanager
def use_small_limits():
    """Let a few programs fill several bundles, packs, index nodes, user rows and segments."""
    limits = [
        (archiver, "MAX_BUNDLE_PROGRAMS", 4),
        (bundles, "PACK_BYTES", 3000),
        (index, "MAX_NODE_ENTRIES", 3),
        (periods, "PERIODS_PER_USER_ROW", 2),
        (tombstone_scan, "MIN_PURGED_ROWS", 1),
        (tombstones, "MAX_SEGMENT_ROWS", 5),
    ]
    with contextlib.ExitStack() as stack:
        for limit in limits:
            stack.enter_context(mock.patch.object(*limit))
        yield


def submit_program(cluster, user="researcher", gate_count=8, at_ns=0, **options):
    program = generate_mirror_program(Random(len(cluster.jobs)), (0, 1), gate_count, pinned=True, **options)
    return cluster.submit(program.submission, user, at_ns=at_ns, expected=program.expected, retry_overload=True)


def close_programs(cluster, users):
    """Run one program for each of `users`, until all have left memory."""
    jobs = [submit_program(cluster, user, at_ns=cluster.time_ns + i * SECOND // 10) for i, user in enumerate(users)]
    assert cluster.run_until_done()
    wait_until(cluster, lambda: not get_leader(cluster).state.programs)
    return jobs


def wait_until(cluster, condition):
    assert cluster.simulator.wait_until(condition, TIMEOUT_NS, SECOND // 4)


def wait_for_object(cluster, suffix):
    objects = cluster.object_store.objects
    assert cluster.simulator.wait_until(lambda: any(name.endswith(suffix) for name in objects), TIMEOUT_NS, MILLISECOND)


def set_archive(cluster, url=URL, after_s=0):
    """Like `qlease archive set`, but the identity is stored directly, whatever faults the store has."""
    if url is not None:
        cluster.object_store.put_identity(url)
    cluster.call(cluster.groups[0], SetArchivePolicy(url, after_s), NoneType)


def archive_programs(cluster):
    set_archive(cluster)
    wait_until(cluster, lambda: not list_program_keys(get_leader(cluster)))


def get_leader(cluster, shard=0):
    group = cluster.groups[1 + shard]
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(group), TIMEOUT_NS)
    return cluster.simulator.get_node(cluster.find_leader(group))


def call_shard(cluster, request, response_type=NoneType):
    """Send `request` once and with a real gateway's timeout, so that an unknown outcome raises."""
    with mock.patch.object(cluster.client, "_timeout_ns", 10 * SECOND):
        return cluster.client.run_task(cluster.client.call_once(cluster.groups[1], request, response_type), TIMEOUT_NS)


def get_status(cluster):
    return call_shard(cluster, api.GetArchiveStatus(), ArchiveStatus)


def get_stored_bytes(cluster, user="researcher"):
    return (
        call_shard(cluster, api.GetStorageUsage(user), dict[str, StorageUsage]).get(user, StorageUsage()).stored_bytes
    )


def list_ids(cluster, user=None, limit=200, before=None):
    return [status.id for status in call_shard(cluster, api.ListPrograms(user, limit, before), list[ProgramStatus])]


def build_creation(job):
    encoded = encode_program(job.program)
    return api.CreateProgram(job.id, job.user, encoded.blob.digest, encoded)


def read_program(cluster, job):
    return (
        cluster.get_status(job),
        cluster.read_results(job),
        cluster.read_pairs(job),
        cluster.read_output(job, "program"),
    )


def assert_is_deleted(cluster, job):
    with pytest.raises(NotFoundError):
        call_shard(cluster, api.GetProgram(job.id, None), ProgramStatus)
    with pytest.raises(ConflictError, match="was deleted"):
        call_shard(cluster, build_creation(job), ProgramStatus)
    assert call_shard(cluster, api.HasTombstone(job.id), bool)
    assert job.id not in list_ids(cluster) + list_ids(cluster, job.user)


def list_program_keys(node):
    """Return the keys of the rows of programs, and of their tombstones."""
    keys = (key for key, _, _ in node.storage.records.scan("", None, None, 1 << 30))
    return [key for key in keys if not key.startswith(("archive-", "sweep/", "pending-bundle/", "deleted/"))]


def read_pack_contents(cluster):
    """Return the uncompressed bytes of every pack in the store, whether or not it is in use."""
    packs = (content for name, content in cluster.object_store.objects.items() if name.endswith(".pack"))
    decompressor = zstandard.ZstdDecompressor()
    return b"".join(decompressor.stream_reader(io.BytesIO(pack), read_across_frames=True).read() for pack in packs)


def list_bundle_objects(cluster):
    """Return the objects other than identities and claims."""
    return {name for name in cluster.object_store.objects if "/clusters/" not in name}


def is_in_store(cluster, job):
    return job.id.encode() in read_pack_contents(cluster)


def list_used_objects(cluster):
    names = set()
    for shard in range(cluster.layout.shard_count):
        reader = ArchiveReader(get_leader(cluster, shard).state, cluster.object_store.open_without_faults)
        for _, bundle, manifest in reader.iterate_manifests():
            own_names = [bundle.manifest_name, *(pack.name for pack in manifest.packs)]
            names.update(f"{bundle.url}/{bundle.prefix}/{name}" for name in own_names)
    return names


def restart_shard(cluster):
    """Empty every cache."""
    for name in cluster.groups[1]:
        cluster.crash_node(name)
        cluster.start_node(name)
    assert cluster.wait_until_ready()


def copy_disks(cluster):
    return {name: cluster.disks[name].clone() for name in cluster.groups[1]}


def back_up_shard(cluster, history_id=99):
    """Return disks as `restore` writes them."""
    disks = copy_disks(cluster).items()
    return {name: restore_disk(disk, member_id, history_id) for member_id, (name, disk) in enumerate(disks, 1)}


def read_wall_time_us(cluster):
    return cluster.simulator.hosts[cluster.client.gateways[0]].process.read_wall_clock() // 1000


def run_from_disks(cluster, disks, duration_s=2 * SWEEP_DELAY_S, directory_id="", copy_time_us=None):
    """Replace the shard by the one on `disks`. Another `directory_id` makes it a copy, by default a new one."""
    names = [*cluster.groups[1], *cluster.layout.list_workers()]
    for name in names:
        cluster.crash_node(name)
    cluster.disks |= disks
    cluster.object_store.directory_id = directory_id
    cluster.object_store.directory_time_us = copy_time_us or (read_wall_time_us(cluster) if directory_id else 0)
    for name in names:
        cluster.start_node(name)
    assert cluster.wait_until_ready()
    cluster.simulator.run_for(duration_s * SECOND)


def take_over(cluster):
    call_shard(cluster, api.TakeOverArchive())


def set_retention(cluster, retention_s):
    cluster.call(cluster.groups[0], SetRetentionPeriod(retention_s), NoneType)


def write_credentials(path, variables):
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(f"{name}={value}\n" for name, value in variables.items()))
    return path
