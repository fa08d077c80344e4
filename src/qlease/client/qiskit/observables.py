"""Converts an estimator's observables. Qiskit's conversion drops every coefficient below 1e-8, whatever the unit."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.object_array import object_array
from qiskit.primitives.containers.observables_array import ObservablesArray
from qiskit.quantum_info import PauliList, SparseObservable, SparsePauliOp

from qlease.model.errors import InvalidInputError, LimitExceededError

# Both are relative to an observable's largest coefficient.
_ROUNDING_TOLERANCE = 1e-15
_IMAGINARY_TOLERANCE = 1e-8
# Each projector doubles the Paulis of its term.
_MAX_PROJECTOR_COUNT = 12


def coerce_estimator_pub(pub: Any, precision: float) -> EstimatorPub:
    if isinstance(pub, Sequence) and len(pub) > 1 and not isinstance(pub[1], ObservablesArray):
        observables = object_array(pub[1], copy=True, list_types=(PauliList,))
        for index, observable in np.ndenumerate(observables):
            observables[index] = _coerce_observable(observable)
        pub = (pub[0], ObservablesArray(observables, validate=False), *pub[2:])
    return EstimatorPub.coerce(pub, precision)


def _coerce_observable(observable: Any) -> SparseObservable:
    if isinstance(observable, Mapping) and observable:
        observable, *terms = (SparseObservable(label) * coefficient for label, coefficient in observable.items())
        for term in terms:
            observable += term
    if not isinstance(observable, SparsePauliOp | SparseObservable) or not (
        result := SparseObservable(observable).simplify(0)
    ):
        return ObservablesArray.coerce_observable(observable)
    coefficients = np.array(result.coeffs)
    scale, imaginary_part = abs(coefficients).max(), abs(coefficients.imag).max()
    if not np.isfinite(scale):
        raise InvalidInputError(f"an observable has a coefficient of magnitude {scale}, which is no finite number")
    if imaginary_part > _IMAGINARY_TOLERANCE * scale:
        raise InvalidInputError(
            f"an observable is not Hermitian: a coefficient has an imaginary part of {imaginary_part}"
        )
    result.coeffs[:] = coefficients.real
    return result.simplify(_ROUNDING_TOLERANCE * scale)


def expand_projectors(observable: dict[str, float]) -> dict[str, float]:
    """Return an observable whose labels may have the projectors `01+-rl` as a sum of Paulis."""
    projector_counts = [sum(letter not in "IXYZ" for letter in label) for label in observable]
    if not any(projector_counts):
        return observable
    if max(projector_counts) > _MAX_PROJECTOR_COUNT:
        raise LimitExceededError(
            f"an observable's term has projectors on {max(projector_counts)} qubits, over {_MAX_PROJECTOR_COUNT}"
        )
    paulis = SparsePauliOp.from_sparse_observable(SparseObservable.from_list(list(observable.items())))
    return {label: coefficient.real for label, coefficient in paulis.simplify(0, 0).to_list()}
