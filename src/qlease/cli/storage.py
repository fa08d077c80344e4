"""Commands for stored bytes and for the archive."""

from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli import options, output
from qlease.cli.admin import format_period, parse_period
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    from qlease.protocol.archive import ArchiveReport

_MIB = 1 << 20


def register_commands(app: typer.Typer) -> None:
    archive = typer.Typer(help="Move finished programs to an object store (admin).", no_args_is_help=True)
    archive.command("show")(show_archive)
    archive.command("set")(set_archive)
    archive.command("take-over")(take_over_archive)
    app.add_typer(archive, name="archive")
    app.command("usage")(show_usage)


def show_usage(url: options.UrlOption = None, as_json: options.JsonOption = False) -> None:
    """Print what your programs store, and your quota. An admin sees every user."""
    with options.connect(url) as client:
        users = client.list_storage()
    if as_json:
        output.print_json(users)
        return
    rows = [
        (
            user.name,
            f"{user.stored_bytes / _MIB:,.2f}",
            f"{user.reserved_bytes / _MIB:,.2f}",
            str(user.max_stored_mib).lower(),
        )
        for user in users
    ]
    output.print_table([("NAME", "STORED MIB", "RESERVED MIB", "MAX STORED MIB"), *rows])


def show_archive(url: options.UrlOption = None, as_json: options.JsonOption = False) -> None:
    """Print where finished programs are archived, how many, and any error."""
    with options.connect(url) as client:
        (output.print_json if as_json else _print_archive)(client.get_archive())


def set_archive(
    archive_url: Annotated[
        str, typer.Argument(metavar="URL", help="s3://BUCKET/PREFIX or file:///PATH. `none` archives no more programs.")
    ],
    after: Annotated[
        str | None,
        typer.Option(metavar="DURATION", help="The time from a submission, such as 0s, 30m or 7d. At first it is 1h."),
    ] = None,
    url: options.UrlOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Move finished programs from the coordinators' disks to URL, which then holds their only copy."""
    after_s = None if after is None else parse_period(after)
    if after is not None and after_s is None:
        raise InvalidInputError("--after must be a duration; `qlease archive set none` archives no more programs")
    with options.connect(url) as client:
        report = client.set_archive(None if archive_url.lower() == "none" else archive_url, after_s=after_s)
    (output.print_json if as_json else _print_archive)(report)


def take_over_archive(url: options.UrlOption = None, as_json: options.JsonOption = False) -> None:
    """After a restore or a copy, let this cluster erase inherited programs. NOT WHILE THE ORIGINAL IS STILL IN USE."""
    with options.connect(url) as client:
        (output.print_json if as_json else _print_archive)(client.take_over_archive())


def _print_archive(report: "ArchiveReport") -> None:
    from qlease.protocol.archive import TAKE_OVER_ADVICE

    if report.url is None:
        print("No archive is set, so finished programs stay on the coordinators' disks")
    else:
        print(f"Finished programs move to {report.url} from {format_period(report.after_s)} after their submission")
    if report.url is not None or report.byte_count:
        size = f"{report.byte_count / _MIB:,.1f} MiB"
        print(f"Archived: {report.program_count:,} programs and {report.tombstone_count:,} tombstones in {size}")
    if report.has_foreign_objects:
        print(f"Not erased: {report.unerased_count:,} deleted programs. Some {TAKE_OVER_ADVICE}")
    for error in report.errors:
        print(f"Error in {error}")
