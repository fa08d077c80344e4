# Pauli targets in Stim's observables

**Problem.** One `OBSERVABLE_INCLUDE(0) X0` made the compiler drop every observable of the circuit, including those with only `rec` targets. A
decoder then got an array with no column, and no error. A comparison with Stim's detector sampler showed it.

A Pauli target is no measurement. Stim reports whether the errors so far anticommute with it, which only a Pauli frame knows.

| Option | Result |
|---|---|
| Refuse | Honest, but such circuits are how both logical observables of a code are benchmarked at once. |
| Measure it with a noiseless ancilla | Disturbs the state if the Pauli anticommutes with a stabilizer, so the counts change. |
| Let Stim sample `noisy_circuit.stim` | The events would not belong to the counted shots, and executions would share their mean noise. |
| Read the stabilizer method's frames (chosen) | One XOR for each target, into a scratch bit that the observable includes. |

**Position.** Noise sites are placed before operations, and a target can lie between two sites with no gate in between. So each target
becomes a delay of 0 s, which gives it a row of its own on its qubit. It takes no time, but it is listed among the results.

**The reference run.** Our bits are true outcomes, but a frame is relative to the reference run, whose random outcomes differed in every batch.
`OBSERVABLE_INCLUDE(0) Z0` followed by a random `M 0` and its record would then be the reference's outcome instead of 0. Such circuits now use one
seed for all reference runs. That loses no randomness, which the frames supply. The noiseless run also gets the same identity rows, so that Stim
receives the same instructions.

**What is left out.** Rewriting is skipped, because X on one copy of a qubit is not X on the qubit. Amplitude damping replaces a shot's reference run, so
no frame describes it. Such a program is refused unless it allows twirling, and Stim has no value for it either.

**The order of the export.** Herald bits belong to identity rows at the start of the circuit, and a site was written after the last row that it
affects. A noisy `MPAD` therefore came first in the record, and a heralded error could precede measurements of other qubits. Both now keep their position.

**Tests.** `tests/sampler/test_pauli_observables.py` compares the joint distribution of 40 random circuits, and of their exports, with Stim's.
