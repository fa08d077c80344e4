"""The tables of a result page. They are stored as what other columns leave unknown; see journal/ledger-blocks.md."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from qlease.ledger.tables import Mask, Table, compute_by_products, pack_columns, unpack_columns

RESULT_FORMAT_VERSION: Final = 4
# The flags of a result's choice of references. Without any, both of its times follow those on its first qubit.
_HAS_SECOND_EXECUTION: Final = 1
_HAS_SECOND_FINISH: Final = 2
_HAS_OWN_FINISH: Final = 4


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

    The executed and finish times, in microseconds, are *steps* from the times that `_list_references` names. A remote
    operation has its steps in `remotes`, and its wait for pairs is most of the first. The extra columns of `results`
    are the choices of references, the earliest time, and the executed time's nanoseconds, by first qubit. The second
    qubit is ordered by gate, which separates the gates without one, and so are the choices and the local steps.
    """
    results, remotes, hops, is_remote = tables
    executed_us, nanoseconds = np.divmod(tables.executed_times_ns, 1000)
    count, predecessors, gate_order = len(is_remote), _find_predecessors(results), _order_by_gate(results)
    times_us = np.concatenate((executed_us, results[1], [executed_us.min() if count else 0]))
    earlier_us, finished_us = times_us[predecessors], times_us[_index_finish_times(predecessors)]
    is_own = is_remote | (executed_us > finished_us.max(axis=0))
    choices = np.where(is_own, _HAS_OWN_FINISH, _HAS_SECOND_FINISH * (finished_us[1] > finished_us[0]))
    choices |= _HAS_SECOND_EXECUTION * (earlier_us[1] > earlier_us[0])
    steps_us = (times_us[:-1] - times_us[_list_references(predecessors, choices)]).reshape(2, count)
    results = np.vstack(
        (results, choices[gate_order], times_us[-1:].repeat(count), nanoseconds[_order_by_qubit(results)])
    )
    results[1], results[7] = (steps_us * ~is_remote).take(gate_order, axis=1)
    results[4] = results[4, gate_order]
    remotes = np.vstack((remotes, remotes[3] % 1000, steps_us.compress(is_remote, axis=1)))
    remotes[3] //= 1000
    remotes[4] ^= compute_by_products(remotes[0], hops[2])
    remotes[5] = remotes[6] - remotes[5]
    remotes[6] -= executed_us[is_remote]
    remotes[8] -= remotes[5]
    return (
        pack_columns(results, (1, 2, 3, 4, 7, 8, len(results) - 3), time_indices=(1, 7)),
        pack_columns(remotes, range(len(remotes)), time_indices=(3, 5, 8)),
        pack_columns(hops, range(len(hops))),
    )


def unpack_result_tables(packed: tuple[bytes, bytes, bytes], qubit_processors: list[int], version: int) -> ResultTables:
    """Return the tables of a page of any `version`.

    Version 3 stored them as they are. Earlier ones end `results` with the condition, and have storage times in
    microseconds.
    """
    results, remotes, hops = map(unpack_columns, packed)
    if version > 3:
        gate_order = _order_by_gate(results)
        for column in (results[1], results[4], results[7], results[-3]):
            column[gate_order] = column.copy()
    is_remote = mark_remote_results(results, qubit_processors)
    if version < 3:
        results = np.pad(results, ((0, 2), (0, 0)))
        results[7, is_remote] = 1000 * (results[1, is_remote] - remotes[6])
        remotes[3] *= 1000
    elif version > 3:
        (choices, earliest_us), nanoseconds = results[-3:-1], np.empty(len(is_remote), np.int64)
        nanoseconds[_order_by_qubit(results)] = results[-1]
        results[1, is_remote], results[7, is_remote] = remotes[8] + remotes[5], remotes[9]
        references = _list_references(_find_predecessors(results), choices)
        executed_us, results[1] = _sum_steps(results[[1, 7]].ravel(), references).reshape(2, -1) + earliest_us
        results[7] = 1000 * (results[1] - executed_us) - nanoseconds
        remotes[3] = 1000 * remotes[3] + remotes[7]
        results, remotes = results[:-3], remotes[:7]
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


def _find_predecessors(results: Table) -> Table:
    """Return the indices of the last earlier results on each one's first and on its second qubit.

    Without one, the index is twice the number of results. Qubits are compared as in `_order_by_qubit`.
    """
    qubits, count = results[3:5].T.ravel(), results.shape[1]
    (operands,) = (qubits >= 0).nonzero()
    keys = qubits[operands].astype(np.uint16)
    order = keys.argsort(kind="stable")
    operands, keys = operands[order], keys[order]
    rows, predecessors = operands >> 1, np.full(2 * count, 2 * count)
    predecessors[operands[1:]] = np.where((keys[1:] == keys[:-1]) & (rows[1:] > rows[:-1]), rows[:-1], 2 * count)
    return predecessors.reshape(count, 2).T.copy()


def _index_finish_times(indices: Table) -> Table:
    """Convert `indices` of results, as `_find_predecessors` returns them, into those of their finish times."""
    count = indices.shape[-1]
    finish_indices: Table = np.minimum(indices + count, 2 * count)
    return finish_indices


def _list_references(predecessors: Table, choices: Table) -> Table:
    """Return the index of each time's reference, among the executed times, the finish times and then the earliest time.

    An operation mostly follows the later of its predecessors by its duration. A local one finishes with that, unless
    it is executed even later.
    """
    executed = np.where(choices & _HAS_SECOND_EXECUTION, predecessors[1], predecessors[0])
    finished = _index_finish_times(np.where(choices & _HAS_SECOND_FINISH, predecessors[1], predecessors[0]))
    return np.concatenate((executed, np.where(choices & _HAS_OWN_FINISH, np.arange(len(choices)), finished)))


def _sum_steps(steps: Table, references: Table) -> Table:
    """Return the sum of `steps` along each chain of `references`, which ends at `len(steps)`, by pointer jumping."""
    sums, references = np.append(steps, 0), np.append(references, len(steps))
    while references.min() < len(steps):
        sums, references = sums + sums.take(references), references.take(references)
    return sums[:-1]


def _order_by_gate(results: Table) -> Table:
    order: Table = results[2].astype(np.uint8).argsort(kind="stable")
    return order


def _order_by_qubit(results: Table) -> Table:
    """NumPy sorts 16 bits in linear time. Qubits that are equal in those bits only compress worse."""
    order: Table = results[3].astype(np.uint16).argsort(kind="stable")
    return order
