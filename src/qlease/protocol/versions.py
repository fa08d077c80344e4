"""The versions of the messages between nodes and of the logged commands.

A cluster speaks `Layout.protocol_version`, which `cluster upgrade` raises once every node supports more. A release that
adds a message, or changes what a command does, raises `MAX_PROTOCOL_VERSION` and does the new thing only from that
version on. A node tests its layout. A state machine tests the version that its own log has committed.
"""

from typing import Final

from qlease.model.errors import InvalidInputError

# The active version of a cluster that release 0.6.0 or an earlier one has created.
FIRST_GATED_VERSION: Final = 9
# The version that gates the messages, commands and state that release 0.8.0 adds.
RELEASE_0_8_VERSION: Final = 10
MIN_PROTOCOL_VERSION: Final = 9
MAX_PROTOCOL_VERSION: Final = RELEASE_0_8_VERSION


def is_supported(min_version: int, max_version: int) -> bool:
    """Return whether this release has a version in that range."""
    return min_version <= MAX_PROTOCOL_VERSION and max_version >= MIN_PROTOCOL_VERSION


def describe_range() -> str:
    return " to ".join(map(str, dict.fromkeys((MIN_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION))))


def check_protocol_version(active_version: int) -> None:
    """Raise `InvalidInputError` unless this release can take part in a cluster with `active_version`."""
    if not is_supported(active_version, active_version):
        raise InvalidInputError(
            f"the cluster has activated protocol version {active_version}, and this release supports "
            f"{describe_range()}; install a release that supports {active_version}"
        )
