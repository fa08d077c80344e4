"""Assembles the subcommands of `qlease`."""

import inspect
import re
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
    _set_summaries(app)
    return app


def _set_summaries(app: typer.Typer) -> None:
    """List each command with its docstring's first sentence, which Click would truncate to one line."""
    for command in app.registered_commands:
        command.short_help = re.split(r"(?<=\.)\s", inspect.getdoc(command.callback) or "")[0]
    for group in app.registered_groups:
        if group.typer_instance is not None:
            _set_summaries(group.typer_instance)
