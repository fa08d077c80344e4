"""The `qlease` command: assembles the subcommands and turns errors into exit statuses."""

import os
import sys
from typing import Annotated

import typer

from qlease.cli import admin, analysis, bench, cluster, experiments, programs, verify
from qlease.model.errors import QleaseError

COMMAND_MODULES = (programs, analysis, admin, cluster, bench, verify, experiments)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"qlease {version('qlease')}")
        raise typer.Exit


def _accept_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    """Run quantum programs in real time on simulated, linked processors.

    Exit status: 0 success, 1 failure, 2 invalid input, 3 refused.
    """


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


def main(arguments: list[str] | None = None) -> None:
    """Run the command in `arguments` (by default `sys.argv`) and exit with its status."""
    # Importing NumPy otherwise starts a spinning thread per core, which no command uses.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # httpx would import its own command line, with Rich and Pygments. It treats an ImportError there as normal.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    try:
        build_app()(arguments, prog_name="qlease")
    except QleaseError as error:
        needs_retry_hint = error.retry_after_s is not None and "retry after" not in error.message
        retry = f" (retry after {error.retry_after_s:.3g} s)" if needs_retry_hint else ""
        print(f"error: {error.message}{retry}", file=sys.stderr)
        sys.exit(error.exit_status)
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
