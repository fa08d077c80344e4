"""Compares the operations that workers report with their programs, before a join changes any state."""

from collections.abc import Mapping
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.state.attempts import Attempts, AttemptTable
from qlease.ledger.state.frontier import NUMBER_MASK, gather_values
from qlease.ledger.state.layouts import ShardLayouts
from qlease.ledger.state.program import Program
from qlease.ledger.tables import Mask, Table, find_values, mark_starts
from qlease.model.circuit import view_int32
from qlease.protocol.reports import NUMBER_BITS
from qlease.protocol.versions import RELEASE_0_8_VERSION

_PROCESSOR_BITS: Final = 16
_PROCESSOR_MASK: Final = (1 << _PROCESSOR_BITS) - 1


class ReportValidator:
    """Under protocol version 9 it rejects only the operations that do not exist, on which release 0.7.0 stopped."""

    def __init__(self, layouts: ShardLayouts, attempts: AttemptTable, live_runs: Mapping[int, Program]) -> None:
        self._layouts = layouts
        self._attempts = attempts
        self._live_runs = live_runs
        # By run, the processor of each operation's first qubit, shifted left, and that of its last.
        self._processor_columns: dict[int, NDArray[Any]] = {}
        self._link_ends: Table = np.zeros((0, 2), np.int64)

    def remove_run(self, run: int) -> None:
        self._processor_columns.pop(run, None)

    def find_defects(self, runs: Table, complete: Attempts, ids: Table) -> dict[int, str]:
        """Return a reason for each live run with an invalid one among `ids`, which begin with those of `complete`.

        The others are reported as local. `runs` is `Frontier.live_runs`.
        """
        slots, is_live = find_values(runs, ids >> NUMBER_BITS)
        (order,) = is_live.nonzero()
        if not len(order):
            return {}
        order = order[slots[order].argsort(kind="stable")]
        slots, numbers = slots[order], ids[order] & NUMBER_MASK
        is_first = mark_starts(slots)
        (firsts,), groups = is_first.nonzero(), is_first.cumsum() - 1
        reported_runs = runs[slots[firsts]].tolist()
        progresses = [self._live_runs[run].progress for run in reported_runs]
        operation_counts, total_counts = np.array([(item.operation_count, item.total_count) for item in progresses]).T
        is_invalid = numbers >= total_counts[groups]
        if self._layouts.get_device_view().layout.protocol_version >= RELEASE_0_8_VERSION:
            processors = np.zeros(len(ids), np.int64)
            columns = map(self._get_processor_column, reported_runs)
            processors[order] = gather_values(columns, numbers % operation_counts[groups], firsts)
            is_invalid |= self._mark_wrong_routes(complete, processors)[order]
        if not is_invalid.any():
            return {}
        return {
            item >> NUMBER_BITS: f"a worker reported operation number {item & NUMBER_MASK}, which does not exist, or "
            "whose pairs do not join its processors; the acknowledged results are valid"
            for item in ids[order[is_invalid]].tolist()
        }

    def _mark_wrong_routes(self, complete: Attempts, processors: Table) -> Mask:
        """A route must lead from the first to the last of its `processors`, which are equal if it has no hop."""
        sources, destinations = processors >> _PROCESSOR_BITS, processors & _PROCESSOR_MASK
        is_wrong: Mask = sources != destinations
        if count := len(complete.firsts):
            hop_counts, links = self._attempts.list_route_links(complete)
            link_ends, starts = self._get_link_ends(), hop_counts.cumsum() - hop_counts
            ends = link_ends[np.minimum(links.view(np.uint32), len(link_ends) - 1)]
            # Crossing a link exchanges its ends, as an XOR with both does.
            steps = ends[:, 0] ^ ends[:, 1]
            afters = np.bitwise_xor.accumulate(steps)
            afters ^= (np.append(0, afters)[starts] ^ sources[:count]).repeat(hop_counts)
            broken_counts = np.append(0, ((afters != ends[:, 0]) & (afters != ends[:, 1])).cumsum())
            is_joined = broken_counts[starts + hop_counts] == broken_counts[starts]
            is_joined &= np.append(-1, afters)[starts + hop_counts] == destinations[:count]
            is_wrong[:count] = ~(is_wrong[:count] & is_joined & (hop_counts > 0))
        return is_wrong

    def _get_link_ends(self) -> Table:
        """The last row stands for every link that does not exist. An update of the testbed only appends links."""
        if len(links := self._layouts.get_device_view().layout.testbed.links) + 1 != len(self._link_ends):
            self._link_ends = np.array([*links, (-1, -1)], np.int64)
        return self._link_ends

    def _get_processor_column(self, run: int) -> NDArray[Any]:
        if run not in self._processor_columns:
            program = self._live_runs[run]
            processors, circuit = np.array(program.history.list_qubit_processors(), np.int64), program.compiled.circuit
            firsts, seconds = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
            processors = (processors & _PROCESSOR_MASK).astype(np.uint32)
            lasts = np.where(seconds < 0, firsts, seconds)
            self._processor_columns[run] = processors[firsts] << _PROCESSOR_BITS | processors[lasts]
        return self._processor_columns[run]
