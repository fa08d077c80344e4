"""Commands that need the admin role: users, draining and retention."""

import re
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli import options, output
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    from qlease.client.client import UserOptions
    from qlease.protocol.catalog_api import User

_SECONDS_PER_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


class UserRole(StrEnum):
    USER = "user"
    ADMIN = "admin"


NameArgument = Annotated[str, typer.Argument(metavar="NAME")]
RoleOption = Annotated[UserRole | None, typer.Option("--role")]
WeightOption = Annotated[float | None, typer.Option("--weight", help="Fair share relative to other users.")]
QuotaOption = Annotated[
    str | None, typer.Option("--max-active-programs", metavar="N|none", help="Quota of queued plus running programs.")
]
StorageQuotaOption = Annotated[
    str | None, typer.Option("--max-stored-mib", metavar="N|none", help="Quota of stored programs, also archived ones.")
]


def register_commands(app: typer.Typer) -> None:
    users = typer.Typer(help="Manage users and their tokens (admin).", no_args_is_help=True)
    users.command("create")(create_user)
    users.command("list")(list_users)
    users.command("update")(update_user)
    users.command("rotate")(rotate_token)
    users.command("revoke")(revoke_token)
    app.add_typer(users, name="user")
    app.command("drain")(drain_device)
    app.command("retention")(set_retention)


def create_user(
    name: NameArgument,
    url: options.UrlOption = None,
    role: RoleOption = None,
    weight: WeightOption = None,
    quota: QuotaOption = None,
    storage_quota: StorageQuotaOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Create a user and print their token. It cannot be read again."""
    with options.connect(url) as client:
        _print_token(name, client.create_user(name, **_build_user_options(role, weight, quota, storage_quota)), as_json)


def list_users(url: options.UrlOption = None, as_json: options.JsonOption = False) -> None:
    """List the users."""
    with options.connect(url) as client:
        (output.print_json if as_json else _print_users)(client.list_users())


def update_user(
    name: NameArgument,
    url: options.UrlOption = None,
    role: RoleOption = None,
    weight: WeightOption = None,
    quota: QuotaOption = None,
    storage_quota: StorageQuotaOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Change a user's role, weight or quotas."""
    changes = _build_user_options(role, weight, quota, storage_quota)
    if not changes:
        raise InvalidInputError("pass at least one of --role, --weight, --max-active-programs and --max-stored-mib")
    with options.connect(url) as client:
        user = client.update_user(name, **changes)
    if as_json:
        output.print_json(user)
    else:
        _print_users([user])


def rotate_token(
    name: NameArgument,
    url: options.UrlOption = None,
    idempotency_key: Annotated[
        str | None, typer.Option(metavar="KEY", help="Repeat a rotation whose error named this key.")
    ] = None,
    as_json: options.JsonOption = False,
) -> None:
    """Replace a user's token and print the new one."""
    with options.connect(url) as client:
        _print_token(name, client.rotate_token(name, idempotency_key=idempotency_key), as_json)


def revoke_token(name: NameArgument, url: options.UrlOption = None) -> None:
    """Invalidate a user's token. Their programs stay."""
    with options.connect(url) as client:
        client.revoke_token(name)
    print(f"Revoked the token of {name}")


def drain_device(
    url: options.UrlOption = None,
    processor: Annotated[int | None, typer.Option(min=0, metavar="INDEX")] = None,
    link: Annotated[tuple[int, int] | None, typer.Option(metavar="A B", help="The link's two processors.")] = None,
    undo: Annotated[bool, typer.Option("--undo", help="Return the device to service.")] = False,
) -> None:
    """Take a processor or a link out of service (admin)."""
    if (processor is None) == (link is None):
        raise InvalidInputError("pass either --processor INDEX or --link A B")
    with options.connect(url) as client:
        if link is not None:
            client.drain_link(link, drained=not undo)
        elif processor is not None:
            client.drain_processor(processor, drained=not undo)
    device = f"Processor {processor}" if link is None else f"Link {link[0]}-{link[1]}"
    print(f"{device} is {'in service' if undo else 'drained'}")


def set_retention(
    period: Annotated[str | None, typer.Argument(metavar="[PERIOD]", help="Such as 3600s, 12h, 90d, or none.")] = None,
    url: options.UrlOption = None,
) -> None:
    """Print or set how long finished programs are kept (admin)."""
    retention_s = requested_s = None if period is None else parse_period(period)
    with options.connect(url) as client:
        if period is None:
            retention = client.get_retention()
            retention_s, requested_s = retention["retention_s"], retention["requested_retention_s"]
        else:
            client.set_retention(retention_s)
    if retention_s is None:
        print("Finished programs are kept until their owner deletes them")
    else:
        print(f"Finished programs are kept for {format_period(retention_s)} after submission")
    if requested_s != retention_s:
        print(f"A change to {format_period(requested_s)} has not reached every shard yet")


def format_period(period_s: float | None) -> str:
    """Return `period_s` in the largest unit that divides it."""
    if period_s is None:
        return "none"
    for name, unit_s in (("day", 86_400), ("hour", 3600), ("minute", 60)):
        if period_s and period_s % unit_s == 0:
            return f"{period_s / unit_s:,.0f} {name}{'s' * (period_s != unit_s)}"
    return f"{period_s:,.10g} s"


def parse_period(period: str) -> float | None:
    if period.lower() == "none":
        return None
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?)([smhd])", period)
    if match is None:
        raise InvalidInputError(
            f"period {period!r} is neither `none` nor a number with the unit s, m, h or d, as in 90d"
        )
    return float(match[1]) * _SECONDS_PER_UNIT[match[2]]


def _build_user_options(
    role: UserRole | None, weight: float | None, quota: str | None, storage_quota: str | None
) -> "UserOptions":
    changes: UserOptions = {}
    if role is not None:
        changes["role"] = "admin" if role is UserRole.ADMIN else "user"
    if weight is not None:
        changes["weight"] = weight
    if quota is not None:
        changes["max_active_programs"] = _parse_quota("--max-active-programs", quota)
    if storage_quota is not None:
        changes["max_stored_mib"] = _parse_quota("--max-stored-mib", storage_quota)
    return changes


def _parse_quota(option: str, quota: str) -> int | None:
    if not (quota.isdecimal() or quota.lower() == "none"):
        raise InvalidInputError(f"{option} must be a non-negative integer or `none`, not {quota!r}")
    return int(quota) if quota.isdecimal() else None


def _print_token(name: str, token: str, as_json: bool) -> None:
    if as_json:
        output.print_json({"name": name, "token": token})
    else:
        print(token)


def _print_users(users: "list[User]") -> None:
    rows = [
        (
            user.name,
            user.role,
            f"{user.weight:g}",
            str(user.max_active_programs).lower(),
            str(user.max_stored_mib).lower(),
        )
        for user in users
    ]
    output.print_table([("NAME", "ROLE", "WEIGHT", "MAX ACTIVE PROGRAMS", "MAX STORED MIB"), *rows])
