# Gates derived from Qiskit's wrong synthesis gave wrong counts beside its replacement

**Finder.** Two independent models, testing the checked synthesis against 0.5.0.

**Symptom.** A state preparation beside its inverse in a `cz` basis or under two controls, or beside a decomposed `power()`, had a total variation
distance of 0.38 to 0.71, without an error. 0.5.0 was right, because its wrong gate cancelled with the equally wrong inverse.

**Cause in Qiskit.** Its decomposition of `UCGate`, which states and isometries use, diagonalizes 2 x 2 matrices with the eigenvalues i and -i. In the public source of `uc_gate.rs`,
the eigenvectors have errors of up to 1e-8 for a nearly diagonal matrix, and the next level orders the eigenvalues by comparing one with -i to 1e-10. A missed exchange
negates a block. The installed binary agrees: in 390 states, errors were below 1e-7, or amplitudes had the factor -1. 26 of 14,973 smooth states of 3 to 5 qubits had a large error.

**Cause in qlease.** The guard searched for the `cx` pattern of that synthesis. A product with other gates, synthesized again, has no such pattern.

**Fix.** `client/qiskit_ambiguity.py` takes every gate on several qubits as possibly derived, unless its type is on a short list. If Qiskit's errors add up to more than 1e-4, a circuit runs only in two cases:

1. No such gate interacts with the wrong gate's qubits. Then nothing can depend on the error, since a sign error needs an entangling synthesis, and every form of that has a gate outside the list.
2. Its simulated distribution is the same with Qiskit's synthesis and with the exact one. Then the origin of the gates does not matter.

The exact gate runs in both. The refusal names `inline_definitions`, which gives exact gates to derive from. The backend's target also lists annotated operations,
`gates_to_uncompute()` and up to three controls, so `transpile` derives fewer gates.

**Measured.** 20 of those states, with and without `transpile`:

| Circuits | Before | After |
|---|---|---|
| 550 with one of 17 forms of the inverse: right, refused, wrong, exception | 248, 187, 113, 2 | 350, 200, 0, 0 |
| 400 with one of 10 kinds of underived gates: refused | 68 | 72 |
| 192 of both kinds, for 4 states with only rounding errors: refused, exception | 0, 4 | 0, 0 |

**Cost.** Toffoli gates and another controlled state are no longer refused, but an ansatz with `cx` after a wrong state now is. Only a circuit that fails case 1 is simulated. The code is longer than the search was.

**Rejected, without an implementation.**

- A nearer replacement: every exact gate differs from Qiskit's by the negated amplitudes.
- Exempting `initialize`: the inverse can come from a `StatePreparation` of the same vector.
- Patching `UCGate` in the user's process: gates derived before the import, or loaded from a file, would stay wrong without a sign of it.
- Replacing gates in a stage of `transpile`: a backend chooses only translation and scheduling, and at the default level the init stage has expanded them by then.

**What cannot be fixed here.** A decomposed wrong synthesis is also a right circuit for the state with those signs, and a user can write the same gates on purpose. Without the
original gate, the export gets equal input in both cases, so it runs the gates. That covers `decompose()`, `UCGate.inverse()`, `Isometry.inverse()`, `power()`, and `transpile` of a controlled circuit.
For the same reason, some refusals are false. A vector that the user computed with `Statevector` is taken as written. The sum of errors counts a `while_loop` once.

**Tests.** `tests/client/test_qiskit_ambiguity.py`, with the seeded `test_amplification_is_exact_or_refused`, and the refusals and expected failures in `tests/client/test_qiskit_matrices.py`.

A single `cx` can cause the refusal (`test_distribution_followed_by_one_cx_is_accepted`, an expected failure). Accepting gates that connect fewer qubits than the state has would be unsound:
the transpiled inverse of 51 of 154 wrongly synthesized product states connects only some of their qubits, with as few as 4 `cx` for 5 qubits.
