"""Runs circuits alone on a cluster, as written and optimized, and prints a Markdown table of both.

    python benchmarks/algorithms.py FILE.qasm ... [--processors 2 4] [--repeats 3] [--t2-ms 800]

Without files it runs one generated circuit of each family of the `algorithms` workload. Those have one ideal outcome,
so their success is that outcome's share of the shots. For a file it is the probability that no pair has an error.
Turnaround runs from the client's request to the last result, and so includes compilation. Times are medians.
With `QLEASE_URL` it uses that cluster, and otherwise an embedded one on the reference testbed.
"""

import argparse
import csv
import os
import statistics
import time
from pathlib import Path
from random import Random
from typing import NamedTuple

# As in a gateway's compiler processes.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import qlease
from qlease.client.sources import read_text_file
from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.algorithms import FAMILIES

PEER_PATH = Path(__file__).with_name("disqco_pairs.csv")
SHOT_COUNT = 1000


class Measurement(NamedTuple):
    """`remote_count` is the pairs on fully connected processors, and `pair_count` those that the routes consumed."""

    remote_count: float
    pair_count: float
    turnaround_s: float
    compile_s: float
    success: float
    median_age_ms: float
    max_age_ms: float


def list_copy_ages_s(results, copies):
    """Return for each copy how long it and an older holder of the same qubit existed together."""
    holders = {qubit: {qubit: 0.0} for qubit in range(copies.first_qubit)}
    ages_s = []
    for result in sorted(results, key=lambda result: result.operation):
        qubit = result.qubits[-1]
        if result.name == "cx" and qubit not in holders:
            holders[qubit] = holders[result.qubits[0]]
            holders[qubit][qubit] = result.executed_at
        elif result.clbits and result.clbits[0] >= copies.first_clbit:
            others = holders.pop(qubit)
            ages_s.append(max(0.0, result.executed_at - max(others.pop(qubit), min(others.values()))))
    return ages_s


def measure_run(client, testbed, submission, expected):
    started = time.process_time()
    copies = compile_submission(submission, testbed).circuit.copies
    compile_s = time.process_time() - started
    started = time.monotonic()
    job = client.submit(submission)
    submit_s = time.monotonic() - started
    status = job.result()
    ages_s = (copies and list_copy_ages_s(job.stream_results(), copies)) or [0.0]
    return Measurement(
        status.remote_operation_count,
        status.consumed_pair_count,
        submit_s + status.operations_finished_at - status.submitted_at,
        compile_s,
        status.estimated_fidelity if expected is None else status.counts.get(expected, 0) / status.shots,
        1e3 * statistics.median(ages_s),
        1e3 * max(ages_s),
    )


def measure_circuit(client, testbed, source, expected, processor_count, repeat_count):
    """Return the medians as written and optimized, from alternating runs."""
    shots = None if expected is None else SHOT_COUNT
    runs = [
        [
            measure_run(
                client,
                testbed,
                Submission(source, None, processor_count, executions=1, shots=shots, optimize=optimize),
                expected,
            )
            for optimize in (False, True)
        ]
        for _ in range(repeat_count)
    ]
    return [Measurement(*map(statistics.median, zip(*version, strict=True))) for version in zip(*runs, strict=True)]


def print_table(client, circuits, processor_count, repeat_count):
    with PEER_PATH.open(newline="") as file:
        peer_counts = {row["circuit"]: row.get(str(processor_count)) for row in csv.DictReader(file)}
    testbed = Testbed(client.get_testbed())
    print(f"\n{processor_count} processors; as written → optimized\n")
    print("| Circuit | Remote gates | DISQCO | Pairs | Turnaround, s | Success | Compile, s | Copy age p50, max, ms |")
    print("|---" * 8 + "|")
    ratios = []
    for name, (source, expected) in circuits.items():
        written, optimized = measure_circuit(client, testbed, source, expected, processor_count, repeat_count)
        cells = [
            f"{getattr(written, field):{form}} → {getattr(optimized, field):{form}}"
            for field, form in (
                ("remote_count", ",.0f"),
                ("pair_count", ",.0f"),
                ("turnaround_s", ".2f"),
                ("success", ".2g"),
                ("compile_s", ".2f"),
            )
        ]
        ages = f"{optimized.median_age_ms:,.0f}, {optimized.max_age_ms:,.0f}"
        print(f"| `{name}` |", " | ".join([cells[0], peer_counts.get(name) or "", *cells[1:], ages]), "|", flush=True)
        if optimized.remote_count:
            ratios.append([before / after for before, after in zip(written[:3], optimized[:3], strict=True)])
    if ratios:
        remote, pairs, turnaround = map(statistics.geometric_mean, zip(*ratios, strict=True))
        print(f"| Geometric mean reduction | {remote:.1f} | | {pairs:.1f} | {turnaround:.1f} | | | |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("paths", nargs="*", type=Path, metavar="FILE.qasm")
    parser.add_argument("--processors", nargs="+", type=int, default=[2, 4])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--t2-ms", type=float, help="the data qubits' coherence time on the embedded cluster")
    arguments = parser.parse_args()
    if arguments.t2_ms and os.environ.get("QLEASE_URL"):
        parser.error("--t2-ms cannot change the cluster at QLEASE_URL")
    circuits = {path.stem: (read_text_file(path), None) for path in arguments.paths} or {
        f"{name}-{sizes[0]}": build_circuit(Random(1), sizes[0]) for name, (build_circuit, sizes) in FAMILIES.items()
    }
    is_remote = os.environ.get("QLEASE_URL")
    with qlease.Client() if is_remote else qlease.LocalCluster(TestbedSpec(t2_ms=arguments.t2_ms)) as client:
        # The first program starts the compiler and sampler processes.
        client.submit(FAMILIES["inverse-qft"][0](Random(0), 8).source).result()
        for processor_count in arguments.processors:
            print_table(client, circuits, processor_count, arguments.repeats)


if __name__ == "__main__":
    main()
