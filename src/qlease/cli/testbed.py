"""The commands that read and update a cluster's testbed."""

from typing import Annotated

import typer

from qlease.cli import options, output


def register_commands(app: typer.Typer) -> None:
    testbed = typer.Typer(help="Show or update a cluster's testbed.", no_args_is_help=True)
    testbed.command("show")(show_testbed)
    testbed.command("update")(update_testbed)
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


def update_testbed(
    name: Annotated[str, typer.Argument(metavar="FILE")],
    url: options.UrlOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Recalibrate the devices, or add or remove links and processors, while the cluster serves. Needs an admin.

    A key that FILE omits returns to the value of `reference`, so start from the output of `testbed show`.
    """
    from qlease.model.testbed_file import load_testbed

    testbed = load_testbed(name)
    with options.connect(url) as client:
        previous = client.get_testbed_version()
        stored = client.update_testbed(testbed)
    if as_json:
        output.print_json(stored)
    else:
        keys = [key for key in testbed.__struct_fields__ if getattr(testbed, key) != getattr(previous.testbed, key)]
        print(f"New programs use testbed version {stored.version}. Changed keys: {', '.join(keys) or 'none'}.")
