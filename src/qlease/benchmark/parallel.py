"""Maps a function over payloads in child processes, outside the timed window."""

import asyncio
import os
from collections.abc import Callable, Sequence

from qlease.transport.pool import ProcessPool

_MAX_PROCESS_COUNT = 16
_JOB_TIMEOUT_S = 900.0
# A child takes about as long to start as this many bytes of circuit source take to process.
_BYTES_PER_PROCESS = 1_000_000


def map_payloads(function: Callable[[bytes], bytes], payloads: Sequence[bytes]) -> list[bytes]:
    """Return the result of the module-level `function` for each payload. Little input is handled in this process."""
    process_count = min(sum(map(len, payloads)) // _BYTES_PER_PROCESS, len(payloads), count_cores(), _MAX_PROCESS_COUNT)
    if process_count < 2:
        return [function(payload) for payload in payloads]
    return asyncio.run(_map_in_pool(f"{function.__module__}:{function.__name__}", payloads, process_count))


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0))


async def _map_in_pool(target: str, payloads: Sequence[bytes], process_count: int) -> list[bytes]:
    pool = ProcessPool(target, process_count)
    await pool.start()
    try:
        return await asyncio.gather(*(pool.run(payload, _JOB_TIMEOUT_S) for payload in payloads))
    finally:
        await pool.close()
