"""Refuses a program whose data qubits would decohere during the hosts' latency instead of the declared one."""

import math

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import CompiledProgram
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND

# A bit takes effect no sooner than it has really passed through a relay, which takes about this long on one machine.
HOST_RELAY_NS = 2 * MILLISECOND
# The decoherence of a qubit that the hosts may add to one execution.
MAX_ADDED_DECOHERENCE = 0.01


def check_host_latency(program: CompiledProgram, testbed: Testbed) -> None:
    """Raise `ProgramRefusedError` if waits for a relay that is slower than declared would change the counts."""
    if not program.processor_specs:
        return
    round_trip_ns = 2 * min(spec.one_way_delay_ns for spec in testbed.processors)
    overlap_count = program.demand.overlap.correction_depth if program.demand.overlap else 0
    wait_count = overlap_count + ((program.demand.correction_depth or 0) - overlap_count) / program.executions
    rate = max(spec.noise.decoherence_rate for spec in testbed.processors)
    decoherence = wait_count * (HOST_RELAY_NS - round_trip_ns) * rate
    if decoherence > MAX_ADDED_DECOHERENCE:
        factor = min(decoherence / MAX_ADDED_DECOHERENCE, HOST_RELAY_NS / max(round_trip_ns, 1))
        raise ProgramRefusedError(
            f"the program waits {wait_count:.0f} times for a coordinator round trip of "
            f"{round_trip_ns / MILLISECOND:.3g} ms, which takes real hosts up to {HOST_RELAY_NS / MILLISECOND:g} ms, "
            "and its data qubits would decohere meanwhile; "
            f"a time_scale of {math.ceil(factor) * testbed.spec.time_scale:g} works, as does the virtual clock"
        )
