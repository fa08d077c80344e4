"""The tables of a result page. They are stored as what other columns leave unknown; see journal/ledger-blocks.md."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from qlease.ledger.tables import Mask, Table, compute_by_products, pack_columns, unpack_columns

RESULT_FORMAT_VERSION: Final = 4


class ResultTables(NamedTuple):
    """Each table has an array row for each column. `remotes` and `hops` are as `tables` describes them.

    The `hops` of a program that may purify have further columns; see `purified_hops`.

    The columns of `results` are number, finish time, gate, first and second qubit, classical bit, condition, the
    nanoseconds from the executed time to the finish time, frame, and in a rewritten circuit the source operation.
    """

    results: Table
    remotes: Table
    hops: Table
    is_remote: Mask

    @property
    def executed_times_ns(self) -> Table:
        return compute_executed_times(self.results)


def compute_executed_times(results: Table) -> Table:
    times_ns: Table = 1000 * results[1] - results[7]
    return times_ns


def mark_remote_results(results: Table, qubit_parts: Sequence[int]) -> Mask:
    """`qubit_parts` has the part, or the processor, of each qubit."""
    parts = np.array(qubit_parts, np.int64)
    is_remote: Mask = (results[4] >= 0) & (parts[results[3]] != parts[results[4]])
    return is_remote


def pack_result_tables(tables: ResultTables) -> tuple[bytes, bytes, bytes]:
    """Return the stored `results`, `remotes` and `hops`.

    The executed time in microseconds, its distance to the finish time, and its nanoseconds, which are an extra column,
    are ordered by first qubit. One qubit's operations mostly follow each other by a gate's duration.
    The second qubit is ordered by gate, which separates the gates without one. The storage time's nanoseconds are
    an extra column too.
    """
    results, remotes, hops, is_remote = tables
    executed_us, nanoseconds = np.divmod(tables.executed_times_ns, 1000)
    order, results = _order_by_qubit(results), np.vstack((results, nanoseconds))
    results[1], results[7], results[-1] = executed_us[order], (results[1] - executed_us)[order], nanoseconds[order]
    results[4] = results[4, _order_by_gate(results)]
    remotes = np.vstack((remotes, remotes[3] % 1000))
    remotes[3] //= 1000
    remotes[4] ^= compute_by_products(remotes[0], hops[2])
    remotes[5] = remotes[6] - remotes[5]
    remotes[6] -= executed_us[is_remote]
    packed_results = pack_columns(results, (2, 3, 4, 8), time_indices=(1, 7))
    return packed_results, pack_columns(remotes, range(8), time_indices=(3, 5)), pack_columns(hops, range(len(hops)))


def unpack_result_tables(packed: tuple[bytes, bytes, bytes], qubit_processors: list[int], version: int) -> ResultTables:
    """Return the tables of a page of any `version`.

    Version 3 stored them as they are. Earlier ones end `results` with the condition, and have storage times in
    microseconds.
    """
    results, remotes, hops = map(unpack_columns, packed)
    if version > 3:
        results[4, _order_by_gate(results)] = results[4].copy()
        remotes[3] = 1000 * remotes[3] + remotes[7]
        remotes = remotes[:7]
    is_remote = mark_remote_results(results, qubit_processors)
    if version < 3:
        results = np.pad(results, ((0, 2), (0, 0)))
        results[7, is_remote] = 1000 * (results[1, is_remote] - remotes[6])
        remotes[3] *= 1000
    elif version > 3:
        times = np.empty((3, len(is_remote)), np.int64)
        times[:, _order_by_qubit(results)] = results[[1, 7, -1]]
        (executed_us, lags_us, nanoseconds), results = times, results[:-1]
        results[1], results[7] = executed_us + lags_us, 1000 * lags_us - nanoseconds
        remotes[6] += executed_us[is_remote]
        remotes[5] = remotes[6] - remotes[5]
        remotes[4] ^= compute_by_products(remotes[0], hops[2])
    return ResultTables(results, remotes, hops, is_remote)


def pack_declared_times(times: Table, tables: ResultTables) -> bytes:
    """`times` has the columns of `DECLARED_TIMES_ROW`. Its clock differs from log time by a nearly constant offset."""
    count = times.shape[1]
    waits_ns = times[1] - times[0] * tables.is_remote[:count]
    return pack_columns(np.stack((times[0] - tables.executed_times_ns[:count], waits_ns)), (1,))


def unpack_declared_times(packed: bytes, tables: ResultTables, version: int) -> Table:
    times = unpack_columns(packed)
    if version > 3:
        times[0] += tables.executed_times_ns
        times[1] += times[0] * tables.is_remote
    return times


def pack_remote_times(times: Table, tables: ResultTables) -> bytes:
    """`times` has the columns of `END_TIMES_ROW` or of `SWAP_TIMES_ROW`."""
    return pack_columns(times - tables.executed_times_ns[tables.is_remote][: times.shape[1]], range(len(times)))


def unpack_remote_times(packed: bytes, tables: ResultTables, version: int) -> Table:
    times = unpack_columns(packed)
    if version > 3:
        times += tables.executed_times_ns[tables.is_remote]
    return times


def _order_by_gate(results: Table) -> Table:
    order: Table = results[2].astype(np.uint8).argsort(kind="stable")
    return order


def _order_by_qubit(results: Table) -> Table:
    """NumPy sorts 16 bits in linear time. Qubits that are equal in those bits only compress worse."""
    order: Table = results[3].astype(np.uint16).argsort(kind="stable")
    return order
