# Small coefficients of an operator counted as zero

**Found by.** An independent model, testing the Qiskit adapter against its promises, found the first row. A review of the
client's tolerances found the others.

| Symptom | Cause | Fix |
|---|---|---|
| An evolution of `1e-4` times a projector plus `5e-5 X` ran as one Trotter step, with a probability of 0.83 instead of 0.047 | The commutator was simplified with an absolute tolerance of 1e-8 | It is computed exactly, without the coefficients |
| `EstimatorV2` omitted terms below 1e-8, even from an observable of that magnitude | Qiskit's conversion of a pub has the same tolerance | The client converts observables, with a relative tolerance of 1e-15 |
| In a batch, an evolution with coefficients of 1e-15 or less ignored its time | Qiskit's product of a parameter and such a number is a constant | The batch is refused, so that the primitives bind each point |

**Cost.** An estimator also measures terms that it dropped before, which can add measurement bases.

**Tests.** `tests/client/test_qiskit_units.py`.

**Attempts and limits.** No attempt failed. What Qiskit drops before the client receives it cannot be recovered: small terms of an
`EstimatorPub` or `ObservablesArray`, and the parameter of a user's own `1e-20 * t`.
