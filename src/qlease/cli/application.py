"""Assembles the subcommands of `qlease`."""

from typing import Annotated

import typer

from qlease.cli import admin, analysis, bench, cluster, experiments, programs, storage, testbed, verify

COMMAND_MODULES = (programs, analysis, admin, storage, testbed, cluster, bench, verify, experiments)

# Every other command starts or controls a cluster's processes.
_PORTABLE_COMMANDS = (
    *("run", "rerun", "submit", "estimate", "status", "results", "cancel", "delete", "list"),
    *("explain", "plot", "export", "sweep", "user", "drain", "retention", "archive", "usage", "testbed"),
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"qlease {version('qlease')}")
        raise typer.Exit


def _accept_global_options(
    context: typer.Context,
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    """Run quantum programs in real time on simulated, linked processors.

    Exit status: 0 success, 1 failure or interrupt, 2 invalid input, 3 refused.
    """
    if context.invoked_subcommand not in _PORTABLE_COMMANDS:
        from qlease.client.platforms import require_linux

        require_linux(f"`qlease {context.invoked_subcommand}`")


def build_app() -> typer.Typer:
    app = typer.Typer(
        callback=_accept_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120},
    )
    for module in COMMAND_MODULES:
        module.register_commands(app)
    return app
