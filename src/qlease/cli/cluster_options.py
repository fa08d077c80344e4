"""Options that the cluster, deployment and maintenance commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    from qlease.cluster.handle import ClusterHandle
    from qlease.cluster.options import ClusterOptions


def _define_count_option(name: str, description: str) -> Any:
    return typer.Option(name, metavar="N", help=description)


DataDirectoryOption = Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="The cluster's data directory.")]
TestbedOption = Annotated[str | None, typer.Option("--testbed", metavar="NAME|FILE", help="Testbed [reference].")]
CoordinatorsOption = Annotated[int | None, _define_count_option("--coordinators", "Coordinators: 3, 5 or 7 [5].")]
WorkersOption = Annotated[str | None, typer.Option("--workers", metavar="N|per-device", help="Worker processes.")]
SparesOption = Annotated[int | None, _define_count_option("--spares", "Idle nodes that adopt dead workers.")]
ShardsOption = Annotated[int | None, _define_count_option("--shards", "Ledger shards.")]
RelaysOption = Annotated[int | None, _define_count_option("--relays", "Relays per coordinator.")]
GatewaysOption = Annotated[int | None, _define_count_option("--gateways", "Gateways per coordinator.")]
SchedulersOption = Annotated[
    bool | None,
    typer.Option("--regional-schedulers/--no-regional-schedulers", help="Admit programs in one process per region."),
]
CompilersOption = Annotated[int | None, _define_count_option("--compilers", "Compiler processes per gateway.")]
SamplersOption = Annotated[int | None, _define_count_option("--samplers", "Sampler processes per coordinator.")]
SettingsOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A runtime setting; repeatable.")
]
NoRestartOption = Annotated[bool, typer.Option("--no-restart", help="Leave crashed nodes down.")]


def _parse_worker_count(text: str | None) -> Any:
    """Return None, an integer or `per-device`."""
    try:
        return text if text in (None, "per-device") else int(str(text))
    except ValueError:
        raise InvalidInputError(f"--workers is {text!r}; it must be a positive integer or per-device") from None


def open_handle(data_directory: Path) -> "ClusterHandle":
    from qlease.cluster.launcher import open_cluster

    return open_cluster(data_directory)


def open_host_handle(data_directory: Path) -> "ClusterHandle":
    """Like `open_handle`, for a command that starts or stops this machine's nodes. A plan's directory has none."""
    cluster = open_handle(data_directory)
    directory = cluster.directory
    if not cluster.config.is_local and directory.admin_token_file.exists() and not directory.lock_file.exists():
        raise InvalidInputError(
            f"{directory.path} is a plan's directory, in which no node runs. Run this command on a host with that "
            "host's data directory, or restart all hosts with the plan's restart.yml"
        )
    return cluster


def build_cluster_options(
    testbed: str | None, workers: str | None, settings: list[str] | None, **fields: Any
) -> "ClusterOptions":
    """Parse the options that are given as text. `fields` are further fields of `ClusterOptions`."""
    from qlease.cluster.options import ClusterOptions, parse_setting_overrides
    from qlease.model.testbed_file import load_testbed

    return ClusterOptions(
        testbed=None if testbed is None else load_testbed(testbed),
        worker_count=_parse_worker_count(workers),
        setting_overrides=parse_setting_overrides(settings or ()),
        **fields,
    )
