"""The `bench` command."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, Final

import typer

from qlease.cli import cluster_options, options
from qlease.model.errors import InvalidInputError

# The parameters of `run_benchmark` that are fields of `WorkloadOptions`, and of `ClusterOptions`.
GENERATION_PARAMETERS: Final = (
    "seed",
    "duration_s",
    "rate",
    "load",
    "burst",
    "testbed",
    "topology",
    "user_count",
    "min_operations",
    "max_operations",
    "optimize",
    "scale",
)
CLUSTER_PARAMETERS: Final = (
    "coordinator_count",
    "shard_count",
    "relay_count",
    "gateway_count",
    "compiler_process_count",
    "sampler_process_count",
    "use_tls",
)


def _define_option(name: str, metavar: str, description: str, minimum: float | None = 0, **limits: Any) -> Any:
    return typer.Option(name, metavar=metavar, help=description, min=minimum, show_default=False, **limits)


WorkloadArgument = Annotated[
    str,
    typer.Argument(
        metavar="WORKLOAD",
        help="adjacent, all-pairs, pinned, deep, mixed, overload, algorithms, service, or a directory.",
    ),
]
SeedOption = Annotated[int | None, _define_option("--seed", "N", "Seed of a built-in workload [1].")]
DurationOption = Annotated[
    float | None, _define_option("--duration", "SECONDS", "Span of the arrivals [30, service 600].")
]
RateOption = Annotated[float | None, _define_option("--rate", "N", "Arrivals per second, instead of --load.")]
LoadOption = Annotated[float | None, _define_option("--load", "SHARE", "Offered load relative to the bound [0.8].")]
BurstOption = Annotated[int | None, _define_option("--burst", "N", "Additional programs at time zero.")]
TopologyOption = Annotated[
    str | None, _define_option("--topology", "NAME", "grid, random, hub-heavy, thin-cut or weak-links [grid].", None)
]
UsersOption = Annotated[int | None, _define_option("--users", "N", "Users [300].", 1)]
MinOperationsOption = Annotated[int | None, _define_option("--min-operations", "N", "Smallest program [2000].", 1)]
MaxOperationsOption = Annotated[int | None, _define_option("--max-operations", "N", "Largest program [20000].", 1)]
WriteOption = Annotated[Path | None, _define_option("--write", "DIR", "Save the workload instead of running it.", None)]
ConcurrencyOption = Annotated[
    int | None, _define_option("--concurrency", "N", "Running programs in the bound [200, service 2000 x scale].", 1)
]
WarmUpOption = Annotated[float | None, _define_option("--warm-up", "SECONDS", "Unmeasured start [a quarter].")]
StreamShareOption = Annotated[
    float, _define_option("--check-streams", "SHARE", "Share of programs whose results are all checked [0.05].", max=1)
]
IntervalOption = Annotated[float, _define_option("--sample-interval", "SECONDS", "Counter interval [0.25].", 0.01)]
DrainTimeoutOption = Annotated[
    float, _define_option("--drain-timeout", "SECONDS", "Wait after the last arrival before programs fail [900].")
]
NoDrainOption = Annotated[bool, typer.Option("--no-drain", help="Cancel what still runs at the end, unchecked.")]
KeptDirectoryOption = Annotated[Path | None, _define_option("--data-dir", "DIR", "Keep the cluster's data here.", None)]
ScaleOption = Annotated[
    float | None, _define_option("--scale", "FACTOR", "Size of service: rate, users, dashboards [processors / 1024].")
]
ProcessesOption = Annotated[
    int | None, _define_option("--processes", "N", "Load generator processes [by the arrival rate].", 1, max=256)
]
ShareOption = Annotated[str, _define_option("--share", "I/N", "Send only share I of the load of N hosts [1/1].", None)]
StartOption = Annotated[float | None, _define_option("--start-at", "UNIX_SECONDS", "Time zero, equal on all hosts.")]
SaveOption = Annotated[Path | None, _define_option("--save", "FILE", "Save the run's record for bench-merge.", None)]


def register_commands(app: typer.Typer) -> None:
    app.command("bench")(run_benchmark)
    app.command("bench-merge")(merge_benchmark_records)


def run_benchmark(
    context: typer.Context,
    name: WorkloadArgument,
    url: options.UrlOption = None,
    as_json: options.JsonOption = False,
    seed: SeedOption = None,
    duration_s: DurationOption = None,
    rate: RateOption = None,
    load: LoadOption = None,
    burst: BurstOption = None,
    testbed: cluster_options.TestbedOption = None,
    topology: TopologyOption = None,
    user_count: UsersOption = None,
    min_operations: MinOperationsOption = None,
    max_operations: MaxOperationsOption = None,
    optimize: Annotated[bool | None, typer.Option("--optimize", help="Let the cluster rewrite the circuits.")] = None,
    scale: ScaleOption = None,
    output_directory: WriteOption = None,
    process_count: ProcessesOption = None,
    share: ShareOption = "1/1",
    start_at: StartOption = None,
    record_path: SaveOption = None,
    concurrency: ConcurrencyOption = None,
    warm_up_s: WarmUpOption = None,
    stream_share: StreamShareOption = 0.05,
    sample_interval_s: IntervalOption = 0.25,
    drain_timeout_s: DrainTimeoutOption = 900.0,
    no_drain: NoDrainOption = False,
    data_directory: KeptDirectoryOption = None,
    coordinator_count: cluster_options.CoordinatorsOption = None,
    workers: cluster_options.WorkersOption = None,
    shard_count: cluster_options.ShardsOption = None,
    relay_count: cluster_options.RelaysOption = None,
    gateway_count: cluster_options.GatewaysOption = None,
    compiler_process_count: cluster_options.CompilersOption = None,
    sampler_process_count: cluster_options.SamplersOption = None,
    settings: cluster_options.SettingsOption = None,
    use_tls: Annotated[bool | None, typer.Option("--tls", help="Encrypt the local cluster's traffic.")] = None,
) -> None:
    """Run a workload, check every answer, and report waits, and goodput against its bound.

    Without --url or QLEASE_URL it starts a cluster with 5 coordinators. With one, QLEASE_TOKEN should be an admin's,
    so that the workload's users can be created. Exits with status 1 on a wrong answer or a failed program.
    """
    from qlease.benchmark.runner import BenchmarkOptions
    from qlease.cli import bench_execution as execution

    source = execution.WorkloadSource(name, _select_given(context, GENERATION_PARAMETERS), concurrency)
    if output_directory is not None:
        execution.save_workload(source, output_directory)
        return
    sizes = _select_given(context, CLUSTER_PARAMETERS)
    if url and (sizes or workers or settings or data_directory):
        raise InvalidInputError(f"--data-dir, --set, --tls and cluster sizes cannot change the cluster at {url}")
    local_options = cluster_options.build_cluster_options(None, workers, settings, is_owned=True, **sizes)
    benchmark_options = BenchmarkOptions(
        warm_up_s=warm_up_s,
        stream_share=stream_share,
        sample_interval_s=sample_interval_s,
        drain_timeout_s=None if no_drain else drain_timeout_s,
        process_count=process_count,
        share=_parse_share(share),
        start_at=start_at,
    )
    if benchmark_options.share != (1, 1) and not (url and start_at and record_path):
        raise InvalidInputError(f"--share {share} needs --url, --start-at and --save")
    target = url or execution.LocalTarget(local_options, data_directory)
    execution.print_checked_report(execution.run_workload(source, target, benchmark_options, record_path), as_json)


def merge_benchmark_records(
    paths: Annotated[list[Path], typer.Argument(metavar="FILE...", help="What `bench --save` wrote on each host.")],
    as_json: options.JsonOption = False,
) -> None:
    """Report one benchmark run whose load came from several hosts."""
    from qlease.benchmark.records import merge_runs, read_run
    from qlease.cli.bench_execution import print_checked_report

    print_checked_report(merge_runs(list(map(read_run, paths))), as_json)


def _parse_share(text: str) -> tuple[int, int]:
    match = re.fullmatch("([0-9]{1,6})/([0-9]{1,6})", text)
    if match is None or not 1 <= int(match[1]) <= int(match[2]):
        raise InvalidInputError(f"--share is {text!r}; it must be I/N with I from 1 to N, such as 2/4")
    return int(match[1]), int(match[2])


def _select_given(context: typer.Context, names: Iterable[str]) -> dict[str, Any]:
    return {name: context.params[name] for name in names if context.params[name] is not None}
