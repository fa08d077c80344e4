"""Simulated clusters with an archive, and inspection of their objects."""

import contextlib
import io
from random import Random
from types import NoneType
from unittest import mock

import zstandard

from qlease.ledger.archive import archiver, bundles, index, periods, tombstone_scan
from qlease.ledger.archive.reader import ArchiveReader
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.archive import ArchiveStatus
from qlease.protocol.catalog_api import SetArchivePolicy
from qlease.protocol.program_codec import encode_program
from qlease.protocol.storage_usage import StorageUsage
from qlease.storage.records import tombstones
from qlease.verify.circuits import generate_mirror_program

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


def set_archive(cluster, url=URL, after_s=0):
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


def list_program_keys(node):
    """Return the keys of the rows of programs, and of their tombstones."""
    keys = (key for key, _, _ in node.storage.records.scan("", None, None, 1 << 30))
    return [key for key in keys if not key.startswith(("archive-", "sweep/", "pending-bundle/", "deleted/"))]


def read_pack_contents(cluster):
    """Return the uncompressed bytes of every pack in the store, whether or not it is in use."""
    packs = (content for name, content in cluster.object_store.objects.items() if name.endswith(".pack"))
    decompressor = zstandard.ZstdDecompressor()
    return b"".join(decompressor.stream_reader(io.BytesIO(pack), read_across_frames=True).read() for pack in packs)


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


def write_credentials(path, variables):
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(f"{name}={value}\n" for name, value in variables.items()))
    return path
