"""Checks of purified results. DEJMPS is evaluated on each pair's Pauli errors, and not by the devices' formulas."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import product
from typing import Final

from qlease.model.results import OperationResult
from qlease.model.swapping import FIDELITY_TOLERANCE
from qlease.verify.audit.evidence import StoredProgram, Violation

# The probability of each error of a pair, by its X bit and its Z bit.
Errors = dict[tuple[int, int], float]

_PAULIS: Final = ((0, 0), (0, 1), (1, 0), (1, 1))
_ROUND_COUNTS: Final = {1: 0, 2: 1, 4: 2}


def list_hop_pairs(result: OperationResult) -> list[list[str]]:
    """Return the pairs of each hop in the order of their births, or nothing if `pairs` does not fit the route."""
    pairs, hop_count = result.pairs or (), len(result.route or ()) - 1
    if hop_count < 1 or len(pairs) / hop_count not in _ROUND_COUNTS:
        return []
    count, sacrificed = len(pairs) // hop_count - 1, pairs[hop_count:]
    return [[pairs[hop], *sacrificed[hop * count : (hop + 1) * count]] for hop in range(hop_count)]


def list_hop_storages_ms(result: OperationResult) -> list[Sequence[float]]:
    storages_ms, hop_count = result.purification_storage_ms or (), len(result.route or ()) - 1
    count = len(storages_ms) // max(hop_count, 1)
    return [storages_ms[hop * count : (hop + 1) * count] for hop in range(hop_count)]


def compute_output_storage_ms(result: OperationResult) -> float:
    """Return the storage time from the last rounds on, which is all of it without purification."""
    return (result.storage_ms or 0.0) - math.fsum(result.purification_storage_ms or ())


def compute_purified_errors(result: OperationResult, fidelities: Sequence[float], coherence_ms: float) -> Errors:
    """`fidelities` has the initial one of each hop."""
    outputs = []
    for fidelity, storages_ms in zip(fidelities, list_hop_storages_ms(result), strict=True):
        werner = {pauli: (1 - fidelity) / 3 if any(pauli) else fidelity for pauli in _PAULIS}
        inputs = [werner] * (len(storages_ms) // 2 + 1)
        for index in range(0, len(storages_ms) - 1, 2):
            kept, measured = (_depolarize(inputs[i], storages_ms[i] / coherence_ms) for i in (index, index + 1))
            inputs.append(_apply_round(kept, measured))
        outputs.append(inputs[-1])
    return _depolarize(reduce(_swap_pairs, outputs), compute_output_storage_ms(result) / coherence_ms)


def check_quality(program: StoredProgram) -> Iterator[Violation]:
    """Check `min_pair_fidelity`, `purification_rounds`, and that each failed round has discarded both inputs."""
    status = program.status
    is_automatic = status.purification_rounds is None and status.min_pair_fidelity is not None
    allowed_counts = _ROUND_COUNTS.values() if is_automatic else [status.purification_rounds or 0]
    for result in program.iterate_remote_results():
        subject, hop_pairs = program.name_operation(result.execution, result.operation), list_hop_pairs(result)
        if (result.fidelity or 0.0) < (status.min_pair_fidelity or 0.0) - FIDELITY_TOLERANCE:
            message = f"its fidelity is {result.fidelity}, below min_pair_fidelity = {status.min_pair_fidelity}"
            yield Violation("P3", subject, message)
        if hop_pairs and (round_count := _ROUND_COUNTS[len(hop_pairs[0])]) not in allowed_counts:
            message = f"it has {round_count} rounds, but purification_rounds is {status.purification_rounds}"
            yield Violation("P3", subject, message)
        input_count = 2 * sum(len(pairs) - 1 for pairs in hop_pairs)
        if input_count != (storage_count := len(result.purification_storage_ms or ())):
            yield Violation("P3", subject, f"its rounds have {input_count} inputs, but {storage_count} storage times")
    failed_ids = (pair.id for pair in program.pairs if pair.reason == "purification_failure")
    for hop_id, count in Counter(pair_id.rpartition("-")[0] for pair_id in failed_ids).items():
        if count % 2:
            yield Violation("P5", f"pairs {hop_id}-*", f"failed rounds have discarded an odd number of them, {count}")


def _depolarize(errors: Errors, exponent: float) -> Errors:
    return {pauli: 0.25 + (probability - 0.25) * math.exp(-exponent) for pauli, probability in errors.items()}


def _apply_round(kept: Errors, measured: Errors) -> Errors:
    """The rotations add each Z bit to its X bit. The CX gates then compare the X bits, and add the Z bits."""
    accepted: defaultdict[tuple[int, int], float] = defaultdict(float)
    for (x, z), (other_x, other_z) in product(_PAULIS, repeat=2):
        if x ^ z == other_x ^ other_z:
            accepted[x ^ z, z ^ other_z] += kept[x, z] * measured[other_x, other_z]
    return {pauli: accepted[pauli] / sum(accepted.values()) for pauli in _PAULIS}


def _swap_pairs(first: Errors, second: Errors) -> Errors:
    return {(x, z): sum(first[a, b] * second[a ^ x, b ^ z] for a, b in _PAULIS) for x, z in _PAULIS}
