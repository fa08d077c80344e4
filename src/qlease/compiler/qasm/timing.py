"""The nominal duration of a block, for `durationof` and `box`."""

from collections import defaultdict
from fractions import Fraction

from qlease.compiler.builder import CircuitBuilder, unpack_row
from qlease.model.circuit import PARAMETER_COUNTS, Gate
from qlease.model.testbed import TestbedSpec

# Expansion steps of scheduling one operation.
_ROW_STEPS = 10


def compute_finish_times(
    builder: CircuitBuilder, row_start: int, parameter_start: int, testbed: TestbedSpec
) -> dict[int, Fraction]:
    """Return when each qubit finishes the operations from `row_start` on, in seconds.

    Every operation is taken to be local and to have the testbed's default duration, because the partition and the
    processors are not known yet.
    """
    builder.count_steps(_ROW_STEPS * (len(builder.rows) - row_start))
    gate_s, measurement_s = (
        Fraction(repr(duration_us)) / 10**6
        for duration_us in (testbed.gate_duration_us, testbed.measurement_duration_us)
    )
    finish_times: defaultdict[int, Fraction] = defaultdict(Fraction)
    offset = parameter_start
    for gate, first, second in map(unpack_row, builder.rows[row_start:]):
        duration = measurement_s if gate in (Gate.MEASURE, Gate.RESET) else gate_s
        if gate == Gate.DELAY:
            duration = Fraction(repr(builder.parameters[offset]))
        offset += PARAMETER_COUNTS[gate]
        qubits = (first, second) if gate in (Gate.CX, Gate.CZ) else (first,)
        finish_times.update(dict.fromkeys(qubits, max(finish_times[qubit] for qubit in qubits) + duration))
    return finish_times
