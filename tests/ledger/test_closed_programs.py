from types import NoneType

import msgspec
import pytest

from qlease.ledger.stored.pages import ResultPage, format_results
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from tests.verify.harness import create_cluster, submit_mirror_program


@pytest.fixture
def cluster():
    return create_cluster(coordinator_count=1)


def call_shard(cluster, request, response_type=NoneType):
    return cluster.call(cluster.groups[1], request, response_type)


def get_service(cluster):
    return cluster.simulator.get_node(cluster.groups[1][0])


def list_record_keys(cluster):
    return [key for key, _, _ in get_service(cluster).storage.records.scan("", None, None, 100)]


def test_a_program_reads_the_same_in_memory_and_closed(cluster):
    job = submit_mirror_program(cluster, (0,) * 30 + (1,), 5000)
    assert cluster.run_until_done()
    in_memory = (cluster.get_status(job), cluster.read_results(job), cluster.read_pairs(job))
    assert len(get_service(cluster).state.programs[job.id].record.history.result_starts) > 2
    cluster.simulator.run_for(4 * SECOND)
    assert not get_service(cluster).state.programs
    assert (cluster.get_status(job), cluster.read_results(job), cluster.read_pairs(job)) == in_memory

    page = call_shard(cluster, api.ReadResults(job.id, None, 4500), ResultPage)
    assert format_results(page).splitlines()[0] == msgspec.json.encode(in_memory[1][4500])
    page = call_shard(cluster, api.ReadResults(job.id, None, 0), ResultPage)
    slices = [msgspec.structs.replace(page, start=row, next_start=row + 97) for row in range(0, page.next_start, 97)]
    expected_lines = msgspec.json.Encoder().encode_lines(in_memory[1][: page.next_start])
    assert b"".join(map(format_results, slices)) == expected_lines
    page = call_shard(cluster, api.ReadResults(job.id, None, 10**9), ResultPage)
    assert (format_results(page), page.is_last) == (b"", True)


@pytest.mark.parametrize("wait_s", [0, 4])
def test_only_the_owner_deletes_and_nothing_remains(cluster, wait_s):
    job = submit_mirror_program(cluster)
    assert cluster.simulator.wait_until(lambda: job.status, 5 * SECOND)
    with pytest.raises(ConflictError, match="cancel it"):
        call_shard(cluster, api.DeleteProgram(job.id, "researcher"))
    assert cluster.run_until_done()
    cluster.simulator.run_for(wait_s * SECOND)
    with pytest.raises(NotFoundError):
        call_shard(cluster, api.DeleteProgram(job.id, "colleague"))
    assert list_record_keys(cluster)
    call_shard(cluster, api.DeleteProgram(job.id, "researcher"))
    cluster.simulator.run_for(4 * SECOND)
    assert list_record_keys(cluster) == [f"deleted/{job.id}"]


def test_programs_are_kept_until_a_retention_period_ends(cluster):
    submit_mirror_program(cluster)
    cluster.run_until(60 * SECOND)
    newer = submit_mirror_program(cluster)
    cluster.run_until(70 * SECOND)
    assert len(call_shard(cluster, api.ListPrograms(None, 10), list[ProgramStatus])) == 2
    call_shard(cluster, api.SetRetention(30))
    cluster.run_until(75 * SECOND)
    assert [status.id for status in call_shard(cluster, api.ListPrograms(None, 10), list[ProgramStatus])] == [newer.id]


def test_a_repeated_creation_returns_the_closed_program(cluster):
    job = submit_mirror_program(cluster)
    cluster.run_until(10 * SECOND)
    digest = get_service(cluster).queries.find_program(job.id, None).digest
    request = api.CreateProgram(job.id, "researcher", digest, encode_program(job.program))
    assert call_shard(cluster, request, ProgramStatus) == job.status
    with pytest.raises(ConflictError, match="another body"):
        call_shard(cluster, msgspec.structs.replace(request, digest=b"other"), ProgramStatus)


def test_retention_ignores_a_step_of_the_wall_clocks(cluster):
    job = submit_mirror_program(cluster)
    cluster.run_until(10 * SECOND)
    call_shard(cluster, api.SetRetention(60))
    for name in cluster.disks:
        cluster.crash_node(name)
        cluster.simulator.hosts[name].wall_clock_offset_ns = 86_400 * SECOND
        cluster.start_node(name)
    cluster.run_until(55 * SECOND)
    assert [status.id for status in call_shard(cluster, api.ListPrograms(None, 10), list[ProgramStatus])] == [job.id]
    cluster.run_until(70 * SECOND)
    assert call_shard(cluster, api.ListPrograms(None, 10), list[ProgramStatus]) == []
