"""The `audit`, `simulate` and `chaos` commands."""

import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli import cluster_options
from qlease.cli.options import JsonOption
from qlease.cli.output import print_json, print_table
from qlease.model.errors import InvalidInputError, QleaseError

if TYPE_CHECKING:
    from qlease.verify.audit.evidence import AuditReport, Outage
    from qlease.verify.chaos.run import FaultRecord
    from qlease.verify.simulation.scenario import SeedResult

ProcessesOption = Annotated[int | None, typer.Option("--processes", min=1, metavar="N", help="Parallel processes.")]
OutagesOption = Annotated[
    list[str] | None,
    typer.Option("--outage", metavar="START..END", help="Unix seconds without a majority, for P5; repeatable."),
]
CompleteTracesOption = Annotated[
    bool, typer.Option("--complete-traces", help="No worker's machine lost power: exempt no missing trace record.")
]
AuditedShardsOption = Annotated[
    list[int] | None, typer.Option("--shard", metavar="N", help="Check only this shard; repeatable [all].")
]
FaultsOption = Annotated[
    list[str] | None, typer.Option("--fault", metavar="KIND", help="Inject only this kind; repeatable [all].")
]
KeptDirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", metavar="DIR", help="Keep the data in this new directory.")
]

_PROMISE_TITLES = {
    "P1": "each pair is consumed at most once",
    "P2": "no pair is used past its lifetime",
    "P3": "acknowledged results are on a majority and never change",
    "P4": "results are in dependency order",
    "P5": "each pair reaches one final state in time",
    "P6": "no accepted program fails silently",
    "answer": "corrections and counts are right",
    "timing": "no device beats its declared delays or slots",
}


def register_commands(app: typer.Typer) -> None:
    app.command("audit")(audit_data_directory)
    app.command("simulate")(simulate_seeds)
    app.command("chaos")(run_chaos_test)


def audit_data_directory(
    data_directory: cluster_options.DataDirectoryOption,
    as_json: JsonOption = False,
    outages: OutagesOption = None,
    has_complete_traces: CompleteTracesOption = False,
    shards: AuditedShardsOption = None,
    process_count: ProcessesOption = None,
) -> None:
    """Check promises P1 to P6 on the data of a running or stopped cluster. Exits with status 1 on a violation.

    If the cluster runs with `--set trace=true`, the ledger is also compared with the devices' own records.
    """
    from qlease.cli.submission import interrupt_on_termination
    from qlease.verify.audit.directory_audit import audit_cluster

    parsed_outages = [_parse_outage(text) for text in outages or ()]
    with interrupt_on_termination():
        report = audit_cluster(
            data_directory,
            outages=parsed_outages,
            process_count=process_count,
            has_complete_traces=has_complete_traces,
            shards=shards or (),
        )
    _finish_audit(report, {}, as_json)


def simulate_seeds(
    seeds: Annotated[str, typer.Option("--seeds", metavar="N|FIRST..LAST", help="Seeds to run.")] = "0..99",
    process_count: ProcessesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run the production code under random faults on a virtual clock, and audit each run.

    A seed replays exactly. Exits with status 1 if a seed fails.
    """
    from qlease.cluster.options import count_usable_cores
    from qlease.verify.audit.evidence import AuditReport
    from qlease.verify.simulation.seeds import parse_seed_range, run_seeds

    seed_range = parse_seed_range(seeds)
    report, fault_counts, failures = AuditReport(), Counter[str](), []
    for result in run_seeds(seed_range, process_count or count_usable_cores()):
        report.merge(result.report)
        report.add_count("seeds")
        report.add_count("faults", len(result.faults))
        fault_counts.update(result.fault_counts)
        if not result.report.is_clean:
            failures.append(result)
        if not as_json and (len(seed_range) == 1 or not result.report.is_clean):
            _print_seed(result)
    report.violations.clear()
    _finish_audit(report, {"fault_counts": fault_counts, "failures": failures}, as_json)


def run_chaos_test(
    workload_name: Annotated[str, typer.Argument(metavar="WORKLOAD", help="As for bench.")] = "mixed",
    duration_s: Annotated[float, typer.Option("--duration", min=1, metavar="SECONDS", help="Span of arrivals.")] = 60,
    load: Annotated[float, typer.Option("--load", min=0, metavar="SHARE", help="Share of the bound.")] = 0.1,
    seed: Annotated[int, typer.Option("--seed", min=0, metavar="N", help="Seed of the workload and faults.")] = 1,
    fault_kinds: FaultsOption = None,
    data_directory: KeptDirectoryOption = None,
    testbed: cluster_options.TestbedOption = None,
    coordinator_count: cluster_options.CoordinatorsOption = None,
    workers: cluster_options.WorkersOption = None,
    shard_count: cluster_options.ShardsOption = None,
    settings: cluster_options.SettingsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster of its own, inject faults into every role under load, and audit it.

    The kinds of fault are kill, pause, partition, one-way-partition, lossy-network, clock-jump, empty-disk, old-disk,
    corrupt-disk, torn-write, full-disk and cluster-restart. Exits with status 1 on a violation.
    """
    from qlease.cli.submission import interrupt_on_termination
    from qlease.model.testbed import TestbedSpec
    from qlease.verify.chaos.run import FAULT_KINDS, ChaosOptions, run_chaos
    from qlease.workloads.generation import WorkloadOptions, generate_workload
    from qlease.workloads.workload import read_workload

    chaos_options = ChaosOptions(seed=seed, fault_kinds=fault_kinds or FAULT_KINDS)
    options = cluster_options.build_cluster_options(
        testbed, workers, settings, coordinator_count=coordinator_count, shard_count=shard_count
    )
    if Path(workload_name).is_dir():
        workload = read_workload(Path(workload_name))
    else:
        spec = options.testbed or TestbedSpec()
        generation = WorkloadOptions(seed=seed, duration_s=duration_s, load=load, testbed=spec)
        workload = generate_workload(workload_name, generation)
    with interrupt_on_termination(), ExitStack() as stack:
        data_directory = data_directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="qlease-")))
        report = run_chaos(data_directory, workload, options, chaos_options, _print_fault)
    _finish_audit(report.audit, {"faults": report.faults}, as_json)


def _parse_outage(text: str) -> "Outage":
    from qlease.verify.audit.evidence import Outage

    try:
        start, end = map(float, text.split(".."))
        if start <= end:
            return Outage(start, end)
    except ValueError:
        pass
    raise InvalidInputError(f"--outage is {text!r}; it must be START..END in Unix seconds, with START at most END")


def _print_seed(result: "SeedResult") -> None:
    outcome = "passed" if result.report.is_clean else "FAILED"
    print(f"seed {result.seed} {outcome} (fingerprint {result.fingerprint}): {result.description}")
    for line in (*result.faults, *result.report.violations):
        print(f"  {line}", flush=True)


def _print_fault(fault: "FaultRecord") -> None:
    nodes = ", ".join(fault.nodes) if len(fault.nodes) == 1 else f"{len(fault.nodes)} nodes"
    timing = f"for {fault.duration_s:.2f} s, recovered in {fault.recovery_s:.2f} s"
    print(f"{fault.at_s:7.2f} s  {fault.kind} of {fault.target} ({nodes}) {timing}", file=sys.stderr)


def _finish_audit(report: "AuditReport", extra_fields: dict[str, object], as_json: bool) -> None:
    """Print `report`, and raise `QleaseError` unless it is clean."""
    import msgspec

    if as_json:
        print_json({"is_clean": report.is_clean, **msgspec.structs.asdict(report), **extra_fields})
    else:
        print(", ".join(f"{name.replace('_', ' ')}: {count:,}" for name, count in report.counts.items()))
        counts = dict.fromkeys(_PROMISE_TITLES, 0) | report.violation_counts
        print_table(
            (promise, f"VIOLATED {count:,} times" if count else "holds", _PROMISE_TITLES.get(promise, ""))
            for promise, count in counts.items()
        )
        if report.isolated_pair_count:
            print(
                f"pairs listed late, because an injected fault kept every record of their heralds from the "
                f"shard, and whose IDs read as final in time: {report.isolated_pair_count:,}"
            )
        for finding in (*report.violations, *report.late_intervals):
            print(finding)
    if not report.is_clean:
        raise QleaseError(f"the audit found {sum(report.violation_counts.values()):,} violations")
