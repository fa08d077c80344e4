"""The versions of the messages between nodes and of the logged commands.

A cluster speaks `Layout.protocol_version`, which `cluster upgrade` raises once every node supports more. A release that
adds a message, or changes what a command does, raises `MAX_PROTOCOL_VERSION` and does the new thing only from that
version on. A node tests its layout. A state machine tests the version that its own log has committed.
"""

from typing import Final

from qlease.model.errors import InvalidInputError

MIN_PROTOCOL_VERSION: Final = 9
MAX_PROTOCOL_VERSION: Final = 9


def check_protocol_version(active_version: int) -> None:
    """Raise `InvalidInputError` unless this release can take part in a cluster with `active_version`."""
    if not MIN_PROTOCOL_VERSION <= active_version <= MAX_PROTOCOL_VERSION:
        raise InvalidInputError(
            f"the cluster has activated protocol version {active_version}, and this release supports "
            f"{MIN_PROTOCOL_VERSION} to {MAX_PROTOCOL_VERSION}; install a release that supports {active_version}"
        )
