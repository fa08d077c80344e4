"""Has the shards list the heralds of workers that have just crashed or moved, before the relays' copies are lost."""

import contextlib
import time
from collections.abc import Sequence
from typing import Final

from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.queries import query_leader
from qlease.model.errors import QleaseError
from qlease.protocol.ledger_api import FetchHeralds

# The rounds span the longest lookahead. The last one only waits for the commit of what the others have fetched.
ROUND_COUNT: Final = 4
ROUND_INTERVAL_S: Final = 0.08
QUERY_TIMEOUT_S: Final = 1.0


def drain_shards(directory: ClusterDirectory, groups: Sequence[Sequence[str]]) -> None:
    """Call this after the workers have stopped. A shard that does not answer is skipped."""
    for _ in range(ROUND_COUNT):
        if not (groups := [group for group in groups if _fetch_heralds(directory, group)]):
            return
        time.sleep(ROUND_INTERVAL_S)


def _fetch_heralds(directory: ClusterDirectory, group: Sequence[str]) -> bool:
    # The data directory may have been deleted.
    with contextlib.suppress(QleaseError, OSError):
        return query_leader(directory, group, FetchHeralds(), bool, QUERY_TIMEOUT_S)
    return False
