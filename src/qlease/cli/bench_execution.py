"""What the `bench` command does once its options are parsed. It is imported on demand, because it loads NumPy."""

import dataclasses
import math
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from qlease.benchmark.records import RunRecord, encode_run
from qlease.benchmark.report import build_report
from qlease.benchmark.runner import Benchmark, BenchmarkOptions, open_local_cluster
from qlease.cli import output
from qlease.cli.bench_report import format_bound, print_report
from qlease.cli.submission import interrupt_on_termination
from qlease.client.client import Client
from qlease.cluster.options import ClusterOptions
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.testbed import TestbedSpec
from qlease.model.testbed_file import load_testbed
from qlease.workloads.bounds import DEFAULT_CONCURRENCY
from qlease.workloads.generation import RECIPES, WorkloadOptions, generate_workload
from qlease.workloads.service import FULL_SCALE_CONCURRENCY, FULL_SCALE_TESTBED, SERVICE_NAME, ServiceStream
from qlease.workloads.streams import JobStream, build_listed_stream
from qlease.workloads.topologies import apply_topology
from qlease.workloads.workload import Workload, read_workload, write_workload


class WorkloadSource(NamedTuple):
    """`name` is a built-in workload or a directory, and `generation` the `WorkloadOptions` that the user gave."""

    name: str
    generation: dict[str, Any]
    concurrency: int | None


class LocalTarget(NamedTuple):
    """The cluster to start. Without a `data_directory`, its data is deleted afterwards."""

    options: ClusterOptions
    data_directory: Path | None


def save_workload(source: WorkloadSource, output_directory: Path) -> None:
    if source.name == SERVICE_NAME:
        raise InvalidInputError(f"--write cannot store the optimizer loops and dashboards of {SERVICE_NAME}")
    workload = _load_workload(source, None)
    write_workload(workload, output_directory)
    _print_progress(f"Wrote {len(workload.jobs):,} jobs to {output_directory}")


def run_workload(
    source: WorkloadSource, target: str | LocalTarget, options: BenchmarkOptions, record_path: Path | None
) -> RunRecord:
    """Run the workload on the cluster at the URL `target`, or on a new local one."""
    if record_path is not None:
        _write_record(record_path, b"")
    with interrupt_on_termination(), ExitStack() as stack:
        if isinstance(target, str):
            client, handle = stack.enter_context(Client(target)), None
            benchmark = _prepare_benchmark(source, client.get_testbed(), options)
        else:
            benchmark = _prepare_benchmark(source, None, options)
            cluster_options = dataclasses.replace(target.options, testbed=benchmark.testbed)
            handle = stack.enter_context(open_local_cluster(cluster_options, target.data_directory))
            client = stack.enter_context(Client(handle.urls, handle.admin_token, ca_file=handle.ca_file))
        run = benchmark.run(client, handle, _print_progress)
    if record_path is not None:
        _write_record(record_path, encode_run(run))
    return run


def print_checked_report(run: RunRecord, as_json: bool) -> None:
    """Print the report of `run`, then raise `QleaseError` if it failed its checks."""
    (output.print_json if as_json else print_report)(report := build_report(run))
    if not report.is_correct:
        raise QleaseError("the run failed its checks:\n  " + "\n  ".join(report.checks.messages))


def _write_record(path: Path, content: bytes) -> None:
    """Empty `content` only checks that the file is writable, and keeps an earlier record."""
    try:
        with path.open("wb" if content else "ab") as file:
            file.write(content)
    except OSError as error:
        raise InvalidInputError(f"--save cannot write {path}: {error.strerror}") from None


def _prepare_benchmark(
    source: WorkloadSource, cluster_testbed: TestbedSpec | None, options: BenchmarkOptions
) -> Benchmark:
    stream: JobStream
    if source.name == SERVICE_NAME:
        stream = service = _build_service(source, cluster_testbed)
        concurrency = math.ceil(FULL_SCALE_CONCURRENCY * service.scale)
    else:
        stream, concurrency = build_listed_stream(_load_workload(source, cluster_testbed)), DEFAULT_CONCURRENCY
    benchmark = Benchmark(stream, dataclasses.replace(options, concurrency=source.concurrency or concurrency))
    _print_progress(f"{benchmark.job_count:,} jobs; the bound is {format_bound(benchmark.bound)}")
    return benchmark


def _build_service(source: WorkloadSource, cluster_testbed: TestbedSpec | None) -> ServiceStream:
    fields = dict(source.generation)
    if fixed := [name for name in ("rate", "load", "burst", "user_count", "optimize") if name in fields]:
        raise InvalidInputError(f"{SERVICE_NAME} already fixes {', '.join(fixed)}; --scale changes its size")
    spec = load_testbed(fields.pop("testbed")) if "testbed" in fields else cluster_testbed or FULL_SCALE_TESTBED
    spec = apply_topology(spec, fields.pop("topology", "grid"))
    _check_cluster_testbed(cluster_testbed, spec)
    fields.setdefault("scale", spec.processor_count / FULL_SCALE_TESTBED.processor_count)
    return ServiceStream(testbed=spec, **fields)


def _check_cluster_testbed(cluster_testbed: TestbedSpec | None, spec: TestbedSpec) -> None:
    if cluster_testbed not in (None, spec):
        raise InvalidInputError("the running cluster has another testbed than --testbed and --topology describe")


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
    if "scale" in generation:
        raise InvalidInputError(f"--scale applies to {SERVICE_NAME} only; use --rate or --load")
    if "rate" in generation and "load" in generation:
        raise InvalidInputError("--rate and --load exclude each other")
    if "testbed" in generation:
        generation["testbed"] = load_testbed(generation["testbed"])
    elif cluster_testbed is not None:
        generation["testbed"] = cluster_testbed
    options = WorkloadOptions(**generation, concurrency=source.concurrency or DEFAULT_CONCURRENCY)
    workload = generate_workload(source.name, options)
    _check_cluster_testbed(cluster_testbed, workload.testbed)
    return workload


def _print_progress(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
