import dataclasses
import json

import msgspec
import pytest
from msgspec.structs import replace

import qlease
from qlease.analysis import explain_operation, explain_pair, explain_program, plot_overview, simulate_program
from qlease.analysis.virtual import VirtualJob, start_simulation
from qlease.cli.main import main
from qlease.client.records.record import build_record
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.analysis.circuits import HEADER, TESTBED, WAITING, build_chain, run_chain_with_rollback
from tests.analysis.conftest import GROVER
from tests.verify.harness import build_line_testbed


def explain_source(source, testbed=TESTBED, **options):
    return explain_program(simulate_program(source, testbed, pinned=True, seed=1, **options))


def test_phases_sum_to_the_turnaround(record):
    explanation = explain_program(record)
    assert sum(explanation.phases_s.values()) == pytest.approx(explanation.total_s)
    assert explanation.total_s == pytest.approx(record.status.finished_at - record.status.submitted_at)
    assert min(explanation.phases_s.values()) >= 0
    physical_phases = explanation.phases_s.keys() - {"queue", "lease", "commit", "sampling"}
    physical_s = sum(map(explanation.phases_s.get, physical_phases))
    assert physical_s - 1e-5 <= explanation.physical_time_s <= physical_s + explanation.phases_s["lease"]
    assert f"Physical time: {explanation.physical_time_s * 1e3:,.3f} ms" in str(explanation)


def test_chain_has_the_declared_delays():
    explanation = explain_source(build_chain(200), partition=[0, 1], settings=WAITING)
    assert explanation.path_remote_operation_count == 200
    assert explanation.phases_s["feed_forward"] == pytest.approx(200 * 0.010, rel=0.15)
    assert explanation.expected_generation_s == pytest.approx(200 * 0.002, rel=0.01)
    assert explanation.phases_s["generation"] == pytest.approx(200 * 0.002, rel=0.4)
    assert explanation.phases_s["link_wait"] == 0


@pytest.mark.parametrize(("gate", "wait_count"), [("h", 1), ("rx(0.3)", 100)])
def test_only_corrections_that_were_waited_for_are_feed_forward(gate, wait_count):
    source = f"{HEADER}qreg q[2];\n" + f"cx q[0], q[1];\n{gate} q[0];\n" * 100
    explanation = explain_source(source, partition=[0, 1])
    assert explanation.path_remote_operation_count == 100
    assert explanation.phases_s["feed_forward"] == pytest.approx(wait_count * 0.010, rel=0.2)
    assert explanation.phases_s["generation"] == pytest.approx(100 * 0.002, rel=0.4)
    assert sum(explanation.phases_s.values()) == pytest.approx(explanation.total_s)


def test_independent_gates_wait_for_their_link():
    source = f"{HEADER}qreg a[100];\nqreg b[100];\ncx a, b;\n"
    explanation = explain_source(source, partition=[0] * 100 + [1] * 100)
    assert explanation.path_remote_operation_count == 1
    assert explanation.phases_s["link_wait"] == pytest.approx(99 * 0.002, rel=0.4)


def explain_beside_others(other_count, width, hop_count, settings=None, seed=1):
    """Explain 240 gates in `width` chains, while `other_count` longer programs use the same route."""
    cluster = start_simulation(build_line_testbed(4, coordinator_round_trip_ms=(4, 4)), settings, seed)
    job, *_ = (
        cluster.submit(
            Submission(
                f"{HEADER}qreg a[{width}];\nqreg b[{width}];\n" + "cx a, b;\n" * (gate_count // width),
                (0,) * width + (hop_count,) * width,
                pinned=True,
                shots=0,
            ),
            f"user-{index}",
        )
        for index, gate_count in enumerate([240] + [280] * other_count)
    )
    assert cluster.run_until_done()
    return explain_program(VirtualJob(cluster, job, None))


@pytest.mark.parametrize(
    ("other_count", "width", "hop_count", "settings"),
    [
        # With three others, each has a quarter of the usage and yields to this program.
        (4, 1, 1, None),
        (3, 8, 1, None),
        (3, 1, 3, None),
        (3, 8, 2, None),
        (3, 2, 2, Settings(swapping="sequential")),
        (3, 4, 1, Settings(policy="reserve-after-herald")),
    ],
)
def test_waits_for_other_programs_are_contention(other_count, width, hop_count, settings):
    alone, shared = (explain_beside_others(count, width, hop_count, settings) for count in (0, other_count))
    assert alone.phases_s["contention"] == 0
    assert shared.physical_time_s > 1.5 * alone.physical_time_s
    assert shared.phases_s["contention"] == pytest.approx(shared.physical_time_s - alone.physical_time_s, rel=0.2)
    assert shared.phases_s["generation"] < 1.3 * max(alone.phases_s["generation"], shared.expected_generation_s)
    assert sum(shared.phases_s.values()) == pytest.approx(shared.total_s)


def explain_default_executions(other_count):
    """A third qubit finishes each execution early. `other_count` longer programs use the same link."""
    cluster = start_simulation(build_line_testbed(2, coordinator_round_trip_ms=(4, 4), t2_ms=500), None, 1)
    source = f"{HEADER}qreg q[3];\ncreg c[3];\n" + "h q[0];\ncx q[0], q[1];\n" * 20 + "h q[2];\nmeasure q -> c;\n"
    job = cluster.submit(Submission(source, (0, 1, 0), pinned=True))
    for index in range(other_count):
        cluster.submit(Submission(build_chain(500), (0, 1), pinned=True), f"user-{index}")
    assert cluster.run_until_done()
    return explain_program(VirtualJob(cluster, job, None)), job.status.executions


def test_path_and_contention_cross_the_barriers_between_executions():
    (alone, execution_count), (shared, _) = map(explain_default_executions, (0, 4))
    assert alone.path_remote_operation_count == shared.path_remote_operation_count == 20 * execution_count > 100
    assert alone.phases_s["contention"] == 0
    assert shared.physical_time_s > 1.5 * alone.physical_time_s
    assert shared.phases_s["contention"] == pytest.approx(shared.physical_time_s - alone.physical_time_s, rel=0.2)
    assert sum(shared.phases_s.values()) == pytest.approx(shared.total_s)


def test_slow_draws_of_a_few_pairs_are_no_contention():
    records = (simulate_program(build_chain(2), TESTBED, partition=[0, 1], seed=seed) for seed in range(20))
    assert not any(explain_program(record).phases_s["contention"] for record in records)


def test_lost_pairs_are_retries():
    testbed = msgspec.structs.replace(TESTBED, memory_loss_probability=0.5)
    phases_s = explain_source(build_chain(200), testbed, partition=[0, 1]).phases_s
    assert phases_s["retry"] == pytest.approx(200 * 0.002, rel=0.5)


def test_classical_condition_crosses_processors():
    source = f"{HEADER}qreg q[2];\ncreg c[1];\nmeasure q[0] -> c[0];\nif (c == 1) x q[1];\n"
    explanation = explain_source(source, partition=[0, 1])
    assert explanation.path_operation_count == 2
    assert explanation.phases_s["condition"] == pytest.approx(0.010, rel=0.2)


def test_waits_for_the_frame_of_a_rewritten_circuit_are_feed_forward():
    explanation = explain_program(simulate_program(GROVER, "small", shots=0))
    assert explanation.phases_s["feed_forward"] > 0.8 * explanation.physical_time_s
    assert explanation.phases_s["lease"] < 0.03


@pytest.mark.parametrize("first", ["", "x q;"])
def test_delay_is_a_local_operation(first):
    explanation = explain_program(simulate_program(f"OPENQASM 3; qubit q; {first} delay[1s] q; x q;", "small"))
    assert explanation.phases_s["local"] == pytest.approx(1, abs=0.001) == explanation.physical_time_s


def test_worker_outage_is_a_rollback():
    cluster, job = run_chain_with_rollback()
    explanation = explain_program(build_record(job.status, TESTBED, cluster.read_results(job), cluster.read_pairs(job)))
    assert explanation.rollback_count >= 1
    assert explanation.phases_s["rollback"] >= 1
    assert explanation.phases_s["lease"] < 0.5


def test_program_without_results_has_an_empty_path(record):
    status = msgspec.structs.replace(record.status, state="cancelled", started_at=None, operations_finished_at=None)
    explanation = explain_program(build_record(status, TESTBED, [], []))
    assert explanation.path_operation_count == 0
    assert explanation.phases_s["queue"] == explanation.total_s > 0


def test_histories_follow_the_protocol(record):
    result = record.results.dropna(subset="pairs").iloc[5]
    pair_id = result["pairs"][0]
    history = explain_operation(record, int(result["operation"]))
    text = str(history)
    for first_step in ("both ends ready", f"{pair_id} heralded"):
        steps = [first_step, "both ends measured", "applied", "committed as consumed"]
        assert sorted(steps, key=text.index) == steps
    assert f"of operation {result['operation']}," in explain_pair(record, pair_id).title
    assert "both ends measured" in str(explain_pair(record, pair_id))


def test_pool_pairs_have_histories_and_plots():
    settings = Settings(policy="reserve-after-herald")
    record = simulate_program(build_chain(5), TESTBED, settings=settings, partition=[0, 1])
    (pair_id,) = record.results["pairs"][3]
    assert f"{pair_id} heralded" in str(explain_operation(record, 3))
    assert "generated for the pool of link" in explain_pair(record, pair_id).title
    assert plot_overview(record).axes


def test_unknown_operation_and_pair_are_not_found(record):
    with pytest.raises(qlease.NotFoundError, match="no result"):
        explain_operation(record, 10**30)
    with pytest.raises(qlease.NotFoundError, match="no pair"):
        explain_pair(record, "unknown")


def test_command_prints_json(record, saved_directory, capsys):
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["explain", str(saved_directory), "--json"])
    assert json.loads(capsys.readouterr().out)["phases_s"] == explain_program(record).phases_s


@pytest.mark.parametrize(("probability", "period_us"), [(1.0, 1000), (0.5, 100), (0.001, 1)])
def test_predicted_generation_is_the_mean_maximum_of_geometric_hops(probability, period_us):
    testbed = msgspec.structs.replace(
        BUILT_IN_TESTBEDS["superconducting"],
        success_probability=probability,
        attempt_period_us=period_us,
        memory_loss_probability=0.0,
    )
    explanation = explain_source(build_chain(1), testbed, partition=[0, 6], shots=0)
    # Inclusion and exclusion over the minima of the subsets of three hops.
    attempt_count = sum(weight / (1 - (1 - probability) ** size) for size, weight in ((1, 3), (2, -3), (3, 1)))
    assert explanation.expected_generation_s == pytest.approx(attempt_count * period_us / 1e6, rel=1e-5)


@pytest.mark.parametrize("fields", [{"links": ((0, 2), (1, 2))}, {"processor_count": 1, "links": ()}], ids=str)
def test_program_that_resumed_on_added_devices_is_refused_by_name(fields):
    source = f"{HEADER} qreg q[2]; cx q[0], q[1];"
    record = simulate_program(source, build_line_testbed(3), partition=[0, 1], pinned=True, seed=1)
    resumed = dataclasses.replace(record, status=replace(record.status, resumed_testbed_version=2))
    assert explain_program(resumed).phases_s == explain_program(record).phases_s
    with pytest.raises(InvalidInputError, match="devices that were added by testbed version 2"):
        explain_program(dataclasses.replace(resumed, testbed=replace(record.testbed, **fields)))
