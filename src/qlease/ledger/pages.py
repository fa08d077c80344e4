"""Self-contained runs of results and pairs, as they are stored and sent, and their public NDJSON form."""

from collections.abc import Iterator
from itertools import islice
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.ledger.tables import Table, pack_empty_table, unpack_columns
from qlease.model.circuit import GATE_NAMES
from qlease.model.fidelity import compute_stored_fidelity, convert_to_werner
from qlease.model.reports import ATTEMPT_BITS, Outcome, format_pair_id
from qlease.model.results import OperationResult, PairRecord

# A page is stored once it has this many rows. That bounds the time for which formatting one blocks a gateway.
PAGE_ROW_COUNT = 4096

_encoder = msgspec.json.Encoder()

_STATES: dict[int, Literal["live", "consumed", "expired"]] = {
    Outcome.LIVE: "live",
    Outcome.CONSUMED: "consumed",
    Outcome.TIMEOUT: "expired",
    Outcome.TOO_OLD: "expired",
}
_REASONS = {outcome.value: outcome.name.lower() for outcome in Outcome if outcome > Outcome.CONSUMED}


class Page(msgspec.Struct, kw_only=True):
    """Rows `first` to `next_start`, of which the reader wants those from `start`. Times are Unix microseconds.

    `links` maps each link that the rows name to its ends and initial fidelity. The defaults give an empty page.
    """

    program_id: str
    operation_count: int = 1
    links: dict[int, tuple[int, int, float]] = {}
    first: int
    start: int
    next_start: int
    is_last: bool = False


class ResultPage(Page, kw_only=True):
    """Results of one epoch. The tables are packed; `remotes` and `hops` have the rows that `tables` describes.

    The columns of `results` are number, finish time, gate, first and second qubit, classical bit and condition.
    """

    epoch: int = 0
    coherence_ns: int = 1
    qubit_processors: list[int] = []
    condition_clbits: dict[int, tuple[int, ...]] = {}
    results: bytes = pack_empty_table(7)
    remotes: bytes = pack_empty_table(7)
    hops: bytes = pack_empty_table(3)


class PairPage(Page, kw_only=True):
    """`pairs` is a packed table. On the last page, the live pairs follow row `next_start`."""

    lifetime_us: int = 0
    pairs: bytes = pack_empty_table(8)


def compute_fidelities(
    remotes: Table, hops: Table, links: dict[int, tuple[int, int, float]], coherence_ns: int
) -> NDArray[np.float64]:
    """Return the fidelity of the pair that each remote operation consumed."""
    initial_fidelities = np.zeros(max(links, default=0) + 1)
    initial_fidelities[list(links)] = [fidelity for _, _, fidelity in links.values()]
    werner_parameters = np.multiply.reduceat(convert_to_werner(initial_fidelities)[hops[0]], _find_hop_starts(remotes))
    return np.asarray(compute_stored_fidelity(werner_parameters, remotes[3] * 1000, coherence_ns))


def summarize_remote_operations(page: ResultPage) -> tuple[Table, Table, NDArray[np.float64]]:
    """Return the number, residual Pauli and fidelity of each remote operation, as `SamplingJob` defines them."""
    results, remotes, hops = (unpack_columns(table) for table in (page.results, page.remotes, page.hops))
    processors = np.array(page.qubit_processors)
    is_remote = (results[4] >= 0) & (processors[results[3]] != processors[results[4]])
    parities = np.bitwise_xor.reduceat(hops[2], _find_hop_starts(remotes))
    # The first end needs the parity of the X-basis bits, and the second end that of the Z-basis bits.
    residuals = (parities >> 1 | (parities & 1) << 1) ^ remotes[4]
    return results[0][is_remote], residuals, compute_fidelities(remotes, hops, page.links, page.coherence_ns)


def iterate_results(page: ResultPage) -> Iterator[OperationResult]:
    """Yield every result of `page`, from `first` on."""
    remotes, hops = unpack_columns(page.remotes), unpack_columns(page.hops)
    fidelities = compute_fidelities(remotes, hops, page.links, page.coherence_ns)
    remote_rows = zip(*remotes.tolist(), fidelities.tolist(), strict=True)
    hop_rows = zip(*hops.tolist(), strict=True)
    processors, epoch = page.qubit_processors, page.epoch
    rows = zip(*unpack_columns(page.results).tolist(), strict=True)
    for sequence, (number, finished_us, gate, first, second, clbit, condition) in enumerate(rows, page.first):
        is_remote = second >= 0 and processors[first] != processors[second]
        execution, operation = divmod(number, page.operation_count)
        result = OperationResult(
            sequence,
            execution,
            operation,
            GATE_NAMES[gate],
            (first,) if second < 0 else (first, second),
            () if clbit < 0 else (clbit,),
            (processors[first], processors[second]) if is_remote else (processors[first],),
            finished_us / 1e6,
            epoch,
            page.condition_clbits.get(condition),
        )
        if is_remote:
            hop_count, attempt, age_us, storage_us, corrections, ready_us, measured_us, fidelity = next(remote_rows)
            key = number << ATTEMPT_BITS | attempt
            route, pairs, measured_bits = [processors[first]], [], list[int]()
            for hop, (link, pair_sequence, bits) in enumerate(islice(hop_rows, hop_count)):
                route.append(page.links[link][0] + page.links[link][1] - route[-1])
                pairs.append(format_pair_id(page.program_id, epoch, page.operation_count, key, hop, pair_sequence))
                measured_bits += (bits & 1, bits >> 1)
            result = msgspec.structs.replace(
                result,
                pairs=tuple(pairs),
                route=tuple(route),
                pair_age_ms=age_us / 1e3,
                storage_ms=storage_us / 1e3,
                fidelity=fidelity,
                measured_bits=tuple(measured_bits),
                corrections=(corrections & 1, corrections >> 1),
                ready_at=ready_us / 1e6,
                measured_at=measured_us / 1e6,
            )
        yield result


def iterate_pairs(page: PairPage) -> Iterator[PairRecord]:
    """Yield every pair of `page`, from `first` on."""
    for key, epoch, hop, sequence, link, birth_us, finalized_us, outcome in unpack_columns(page.pairs).T.tolist():
        execution, operation = divmod(key >> ATTEMPT_BITS, page.operation_count)
        is_consumed = outcome == Outcome.CONSUMED
        yield PairRecord(
            format_pair_id(page.program_id, epoch, page.operation_count, key, hop, sequence),
            page.links[link][:2],
            birth_us / 1e6,
            (birth_us + page.lifetime_us) / 1e6,
            _STATES.get(outcome, "discarded"),
            _REASONS.get(outcome),
            finalized_us / 1e6 if outcome else None,
            execution if is_consumed else None,
            operation if is_consumed else None,
        )


def format_results(page: ResultPage) -> bytes:
    return _encoder.encode_lines(list(islice(iterate_results(page), page.start - page.first, None)))


def format_pairs(page: PairPage) -> bytes:
    return _encoder.encode_lines(list(islice(iterate_pairs(page), page.start - page.first, None)))


def _find_hop_starts(remotes: Table) -> Table:
    starts: Table = np.cumsum(remotes[0]) - remotes[0]
    return starts
