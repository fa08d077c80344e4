"""Compares estimates and deadlines with simulated runs: `python -m tests.analysis.estimate_grid FIRST_SEED COUNT`.

A seed determines a case: its hardware, policy, circuit and route lengths.
"""

import random
import sys
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from qlease.analysis.virtual import start_simulation
from qlease.cluster.options import count_usable_cores
from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.forecast.runs import forecast_program
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

HARDWARE = {
    "reference": TestbedSpec(),
    "trapped-ion": BUILT_IN_TESTBEDS["trapped-ion"],
    "superconducting": BUILT_IN_TESTBEDS["superconducting"],
    "slow": TestbedSpec(success_probability=0.008, memory_coherence_ms=200, coordinator_round_trip_ms=(4, 8)),
    "unequal": TestbedSpec(pair_lifetime_ms=60, memory_coherence_ms=200, coordinator_round_trip_ms=(2, 10)),
    "lossy": TestbedSpec(swap_success_probability=0.8, memory_loss_probability=0.1, coordinator_round_trip_ms=(2, 6)),
    "few-slots": TestbedSpec(communication_qubits=2, memory_coherence_ms=200, coordinator_round_trip_ms=(2, 6)),
    "distant": TestbedSpec(link_delay_us=1000, pair_lifetime_ms=80, memory_coherence_ms=300),
    "four-slots": TestbedSpec(communication_qubits=4, success_probability=0.02, coordinator_round_trip_ms=(3, 9)),
    "slow-gates": TestbedSpec(measurement_duration_us=1500, time_scale=2, coordinator_round_trip_ms=(1, 5)),
}
POLICIES = {
    "default": Settings(),
    "sequential": Settings(swapping="sequential"),
    "reserve-after-herald": Settings(policy="reserve-after-herald"),
    "greedy": Settings(policy="greedy"),
    "calendar": Settings(claim_protocol="calendar"),
    "try-release": Settings(claim_protocol="try-release"),
    "wound-wait": Settings(claim_protocol="wound-wait"),
    "wait": Settings(corrections="wait"),
    "local": Settings(corrections="local"),
    "shortest-path": Settings(placement="shortest-path"),
}
POLICY_WEIGHTS = (4, 3, 4, 1, 1, 1, 1, 1, 1, 1)
SHAPES = ("chain", "t-chain", "parallel", "wide", "brickwork", "random", "phases", "conditions", "repeated", "unpinned")


class Case(NamedTuple):
    name: str
    testbed: TestbedSpec
    settings: Settings
    submission: Submission


def build_submission(shape, hop_count, gate_count, generator):
    """Return about `gate_count` remote gates between processors that are `hop_count` hops apart."""
    if shape in ("brickwork", "random", "phases", "unpinned"):
        part_count, width = 4, 2 if shape == "brickwork" else 4
    else:
        part_count, width = 2, {"parallel": 3, "wide": 16, "conditions": 2, "repeated": 2}.get(shape, 1)
    qubit_count = part_count * width
    if shape == "brickwork":
        layer = [(part * width + lane, (part + 1) * width + lane) for part in (0, 2, 1) for lane in range(width)]
        operands = layer * (gate_count // len(layer))
    elif shape in ("random", "unpinned"):
        operands = [generator.sample(range(qubit_count), 2) for _ in range(gate_count * 5 // 4)]
    elif shape == "phases":
        operands = []
        for part in range(part_count - 1):
            layer = [(part * width + lane, (part + 1) * width + lane) for lane in range(width)]
            operands += layer * (gate_count // (part_count - 1) // width)
    else:
        operands = [(lane, width + lane) for lane in range(width)] * (gate_count // width)
    executions = 50 if shape == "repeated" else 1
    suffix_share = {"t-chain": 1, "random": 0.15, "unpinned": 0.15, "conditions": 0.3}.get(shape, 0)
    suffix = "measure q[{0}]->c[0];if(c==1) h q[{1}];" if shape == "conditions" else "h q[{0}];t q[{0}];"
    gates = [
        ("cx q[{0}],q[{1}];" + suffix * (generator.random() < suffix_share)).format(*qubits)
        for qubits in operands[: len(operands) // executions]
    ]
    spacing = hop_count if part_count == 2 else min(hop_count, 2)
    partition = tuple(qubit // width * spacing for qubit in range(qubit_count))
    source = f'OPENQASM 2.0;include "qelib1.inc";qreg q[{qubit_count}];creg c[1];' + "".join(gates)
    if shape == "unpinned":
        return Submission(source, processor_count=part_count, shots=0)
    return Submission(source, partition, pinned=True, executions=executions, shots=0)


def build_case(hardware, policy, shape, hop_count, row_count=0, gate_count=300, seed=0):
    """The testbed is a line of 7 processors, or `row_count` rings of 12."""
    generator = random.Random(seed)
    links = build_grid_links(row_count, 12) if row_count else tuple((index, index + 1) for index in range(6))
    testbed = replace(HARDWARE[hardware], processor_count=12 * row_count or 7, links=links)
    if hardware == "unequal":
        overrides = (LinkOverride(link, success_probability=generator.choice((0.01, 0.03, 0.1, 0.5))) for link in links)
        testbed = replace(testbed, link_overrides=tuple(overrides))
    name = f"{hardware} {policy} {shape} hops={hop_count} rows={row_count}"
    return Case(name, testbed, POLICIES[policy], build_submission(shape, hop_count, gate_count, generator))


def draw_case(seed):
    generator = random.Random(seed)
    hardware, (policy,) = generator.choice(list(HARDWARE)), generator.choices(list(POLICIES), POLICY_WEIGHTS)
    shape, hop_count = generator.choice(SHAPES), generator.choice((1, 2, 3, 4, 6))
    return build_case(hardware, policy, shape, hop_count, generator.choice((0, 0, 1, 3)), seed=seed)


class Comparison(NamedTuple):
    """The mean duration and fidelity of the runs, and the estimate's ratio to one and difference from the other."""

    duration_s: float
    fidelity: float
    duration_ratio: float
    fidelity_error: float

    @property
    def is_accurate(self):
        return abs(self.duration_ratio - 1) <= 0.25 and abs(self.fidelity_error) <= 0.02


def estimate_program(cluster, program):
    """Take a gateway's steps: the catalog's placement, then the forecast."""
    estimate = cluster.call(cluster.groups[0], EstimateProgram(program.demand), AdmissionEstimate)
    graph, settings = program.graph, cluster.layout.settings
    return forecast_program(graph.parts, graph.frame, program.demand, estimate, cluster.testbed, settings)


def compare_with_runs(case, run_count=1):
    durations_s, fidelities = [], []
    for seed in range(run_count):
        cluster = start_simulation(case.testbed, case.settings, seed)
        if not seed:
            program = compile_submission(case.submission, cluster.testbed, build_compile_context(cluster.layout))
            forecast = estimate_program(cluster, program)
        job = cluster.submit(program)
        assert cluster.run_until_done(600 * SECOND)
        status = cluster.get_status(job)
        assert status.state == "completed", status.error
        durations_s.append(status.operations_finished_at - status.started_at)
        fidelities.append(fmean([result.fidelity for result in cluster.read_results(job) if result.pairs] or [1]))
    duration_s, fidelity = fmean(durations_s), fmean(fidelities)
    return Comparison(duration_s, fidelity, forecast.duration_s / duration_s, forecast.mean_remote_fidelity - fidelity)


def measure_deadline_share(case, min_deadline_s):
    """Return the share of its tightest admitted deadline that the program takes. That is found in steps of 3%."""
    # With one coordinator, no reserve for a failover hides a plan that is too short.
    cluster = SimulatedCluster(build_layout(case.testbed, coordinator_count=1, settings=case.settings))
    cluster.run_until(cluster.testbed.scale(SECOND))
    submission = replace(case.submission, deadline_s=100 * min_deadline_s)
    program = compile_submission(submission, cluster.testbed, build_compile_context(cluster.layout))
    for step in range(150):
        job = cluster.submit(replace(program, demand=replace(program.demand, deadline_s=min_deadline_s * 1.03**step)))
        assert cluster.run_until_done(600 * SECOND)
        if job.refusal is None:
            return (job.status.finished_at - job.status.submitted_at) / job.status.deadline_s
    raise job.refusal


def describe_seed(seed):
    case = draw_case(seed)
    try:
        result = compare_with_runs(case, run_count=2)
    except ProgramRefusedError:
        return f"{seed} {case.name}: refused"
    figures = "{:.2f} s, fidelity {:.3f}; estimate x{:.2f}, {:+.3f}".format(*result)
    share = measure_deadline_share(case, 0.8 * result.duration_s)
    verdict = " MISSED" * (not result.is_accurate) + " LATE" * (share > 1)
    return f"{seed} {case.name}: {figures}; {share:.2f} of the tightest deadline{verdict}"


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(count_usable_cores()) as executor:
        for line in executor.map(describe_seed, range(first_seed, first_seed + seed_count)):
            print(line, flush=True)
