"""The commands that read a cluster's testbed."""

from typing import Annotated

import typer

from qlease.cli import options, output


def register_commands(app: typer.Typer) -> None:
    testbed = typer.Typer(help="Show a cluster's testbed.", no_args_is_help=True)
    testbed.command("show")(show_testbed)
    app.add_typer(testbed, name="testbed")


def show_testbed(
    version: Annotated[
        int | None, typer.Option("--version", min=1, metavar="N", help="A program's testbed_version [the latest].")
    ] = None,
    url: options.UrlOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Print a version of the testbed as a file that --testbed accepts."""
    from qlease.model.testbed_file import format_testbed

    with options.connect(url) as client:
        stored = client.get_testbed_version(version)
    if as_json:
        output.print_json(stored)
    else:
        print(f"# Testbed version {stored.version}\n{format_testbed(stored.testbed)}", end="")
