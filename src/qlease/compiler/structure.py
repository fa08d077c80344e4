"""Separates a small circuit's *structure* from its generic angles, so that an optimizer's circuits share a compilation.

Rewriting, the frame and the graph ask only whether an angle is a multiple of pi/2, and change none. They therefore hold
for all other values. So does the sampling plan, because a state vector is cheap. See journal/small-programs.md.
"""

import msgspec
import numpy as np

from qlease.compiler.swept import list_placeholders
from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Gate

_MAX_QUBIT_COUNT = 10
_MAX_OPERATION_COUNT = 512
# Far above the tolerances with which the compiler and the sampler recognize a multiple of pi/2.
_MIN_GENERIC_SINE = 1e-6
_MAX_GENERIC_ANGLE = 1000.0
_PARAMETER_COUNTS = np.array(PARAMETER_COUNTS)


def has_small_structure(circuit: Circuit) -> bool:
    """Return whether `circuit` takes a few kilobytes, and no angle decides which of its operations run."""
    is_small = circuit.qubit_count <= _MAX_QUBIT_COUNT and circuit.operation_count <= _MAX_OPERATION_COUNT
    has_annotations = circuit.noise.site_count or circuit.detectors.count or circuit.observables.count
    has_conditions = circuit.conditions or circuit.computed_bits or circuit.exhaustion
    return is_small and len(circuit.registers) <= _MAX_QUBIT_COUNT and not (has_annotations or has_conditions)


def extract_structure(circuit: Circuit) -> Circuit:
    """Return `circuit` with a placeholder for each generic angle, and without the angles of its points."""
    points = circuit.points and msgspec.structs.replace(circuit.points, angles=b"")
    if not circuit.parameters:
        return msgspec.structs.replace(circuit, points=points)
    angles, gates = np.frombuffer(circuit.parameters), np.frombuffer(circuit.gates, np.uint8)
    counts = _PARAMETER_COUNTS[gates]
    bounded = np.where(np.abs(angles) < _MAX_GENERIC_ANGLE, angles, 0)
    is_generic = (np.abs(np.sin(2 * bounded)) > _MIN_GENERIC_SINE) & (gates.repeat(counts) != Gate.DELAY)
    # If theta is a multiple of pi, the sum or the difference of two generic angles can be a Clifford angle.
    thetas = counts.cumsum()[gates == Gate.U] - 3
    thetas = thetas[np.abs(np.sin(bounded[thetas])) <= _MIN_GENERIC_SINE]
    is_generic[thetas + 1] = is_generic[thetas + 2] = False
    parameters = np.where(is_generic, list_placeholders(len(angles)), angles)
    return msgspec.structs.replace(circuit, parameters=parameters.tobytes(), points=points)


def restore_angles(compiled: Circuit, source_operations: bytes | None, source: Circuit) -> Circuit:
    """Return `compiled`, which is the structure of `source` or its rewriting, with the angles of `source`."""
    parameters = np.frombuffer(source.parameters)
    if source_operations is not None:
        # The operations that rewriting adds have no angle.
        counts = _PARAMETER_COUNTS[np.frombuffer(compiled.gates, np.uint8)]
        source_ends = _PARAMETER_COUNTS[np.frombuffer(source.gates, np.uint8)].cumsum()
        shifts = source_ends[np.frombuffer(source_operations, np.int32)] - counts.cumsum()
        parameters = parameters[shifts.repeat(counts) + np.arange(counts.sum())]
    points = source.points and compiled.points and msgspec.structs.replace(compiled.points, angles=source.points.angles)
    return msgspec.structs.replace(compiled, parameters=parameters.tobytes(), points=points)
