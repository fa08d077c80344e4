"""Maps a function over payloads in child processes, outside the timed window."""

import asyncio
from collections.abc import Callable, Sequence

from qlease.cluster.options import count_usable_cores
from qlease.runtime.processes.pool import ProcessPool

_MAX_PROCESS_COUNT = 16
_JOB_TIMEOUT_S = 900.0
# A child takes about as long to start as this many bytes of circuit source take to process.
_BYTES_PER_PROCESS = 1_000_000


def map_payloads(
    function: Callable[[bytes], bytes], payloads: Sequence[bytes], useful_process_count: int | None = None
) -> list[bytes]:
    """Return the result of the module-level `function` for each payload. Little work is done in this process.

    `useful_process_count` defaults to an estimate from the size of the payloads.
    """
    if useful_process_count is None:
        useful_process_count = sum(map(len, payloads)) // _BYTES_PER_PROCESS
    process_count = min(useful_process_count, len(payloads), count_usable_cores(), _MAX_PROCESS_COUNT)
    if process_count < 2:
        return [function(payload) for payload in payloads]
    return asyncio.run(_map_in_pool(f"{function.__module__}:{function.__name__}", payloads, process_count))


async def _map_in_pool(target: str, payloads: Sequence[bytes], process_count: int) -> list[bytes]:
    pool = ProcessPool(target, process_count)
    await pool.start()
    try:
        return await asyncio.gather(*(pool.run(payload, _JOB_TIMEOUT_S) for payload in payloads))
    finally:
        await pool.close()
