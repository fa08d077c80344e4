"""What the `bench` command does once its options are parsed. It is imported on demand, because it loads NumPy."""

import dataclasses
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from qlease.benchmark.report import BenchmarkReport
from qlease.benchmark.runner import Benchmark, BenchmarkOptions, open_local_cluster
from qlease.cli import output
from qlease.cli.bench_report import format_bound, print_report
from qlease.cli.submission import interrupt_on_termination
from qlease.client.client import Client
from qlease.cluster.options import ClusterOptions
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.testbed import TestbedSpec
from qlease.model.testbed_file import load_testbed
from qlease.workloads.generation import RECIPES, WorkloadOptions, generate_workload
from qlease.workloads.workload import Workload, read_workload, write_workload


class WorkloadSource(NamedTuple):
    """`name` is a built-in workload or a directory, and `generation` the `WorkloadOptions` that the user gave."""

    name: str
    generation: dict[str, Any]
    concurrency: int


class LocalTarget(NamedTuple):
    """The cluster to start. Without a `data_directory`, its data is deleted afterwards."""

    options: ClusterOptions
    data_directory: Path | None


def save_workload(source: WorkloadSource, output_directory: Path) -> None:
    workload = _load_workload(source, None)
    write_workload(workload, output_directory)
    _print_progress(f"Wrote {len(workload.jobs):,} jobs to {output_directory}")


def run_workload(source: WorkloadSource, target: str | LocalTarget, options: BenchmarkOptions) -> BenchmarkReport:
    """Run the workload on the cluster at the URL `target`, or on a new local one."""
    with interrupt_on_termination(), ExitStack() as stack:
        if isinstance(target, str):
            client = stack.enter_context(Client(target))
            benchmark = _prepare_benchmark(_load_workload(source, client.get_testbed()), options)
            return benchmark.run(client, None, _print_progress)
        workload = _load_workload(source, None)
        benchmark = _prepare_benchmark(workload, options)
        cluster_options = dataclasses.replace(target.options, testbed=workload.testbed)
        handle = stack.enter_context(open_local_cluster(cluster_options, target.data_directory))
        client = stack.enter_context(Client(handle.urls, handle.admin_token, ca_file=handle.ca_file))
        return benchmark.run(client, handle, _print_progress)


def print_checked_report(report: BenchmarkReport, as_json: bool) -> None:
    """Print `report`, then raise `QleaseError` if the run failed its checks."""
    (output.print_json if as_json else print_report)(report)
    if not report.is_correct:
        raise QleaseError("the run failed its checks:\n  " + "\n  ".join(report.checks.messages))


def _prepare_benchmark(workload: Workload, options: BenchmarkOptions) -> Benchmark:
    benchmark = Benchmark(workload, options)
    _print_progress(f"{len(workload.jobs):,} jobs; the bound is {format_bound(benchmark.bound)}")
    return benchmark


def _load_workload(source: WorkloadSource, cluster_testbed: TestbedSpec | None) -> Workload:
    """Return the workload on `cluster_testbed`, or on its own testbed if no cluster runs yet."""
    is_directory = source.name not in RECIPES and Path(source.name).is_dir()
    return (_read_directory if is_directory else _generate_built_in)(source, cluster_testbed)


def _read_directory(source: WorkloadSource, cluster_testbed: TestbedSpec | None) -> Workload:
    if source.generation:
        raise InvalidInputError(f"a workload directory already fixes {', '.join(source.generation)}")
    workload = read_workload(Path(source.name))
    if cluster_testbed not in (None, workload.testbed):
        _print_progress("warning: the cluster's testbed differs from the workload's; the bound uses the cluster's")
    return workload._replace(testbed=cluster_testbed or workload.testbed)


def _generate_built_in(source: WorkloadSource, cluster_testbed: TestbedSpec | None) -> Workload:
    generation = dict(source.generation)
    if "rate" in generation and "load" in generation:
        raise InvalidInputError("--rate and --load exclude each other")
    if "testbed" in generation:
        generation["testbed"] = load_testbed(generation["testbed"])
    elif cluster_testbed is not None:
        generation["testbed"] = cluster_testbed
    workload = generate_workload(source.name, WorkloadOptions(**generation, concurrency=source.concurrency))
    if cluster_testbed not in (None, workload.testbed):
        raise InvalidInputError("the running cluster has another testbed than --testbed and --topology describe")
    return workload


def _print_progress(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
