# The export refused Qiskit circuits that 0.5.0 ran

**Finder.** An independent model, testing the checked synthesis against 0.5.0.

**Symptom.** 150 `mcx` with 30 controls exceeded the limit on operations. A controlled circuit with a short evolution and an assigned
parameter was refused. A `HamiltonianGate` with an unbound time raised `TypeError`.

**Cause.** `mcx` has ten times the `cx` without ancillas. Qiskit does not assign parameters in the definition of a `base_gate`.
The export computed the matrix of the unbound gate.

**Fix.** A circuit that fits the limits only with ancillas gets them, with a warning. The base gate gets the values of `params`, in an order
that reproduces the controlled gate's definition. The unbound time raises `InvalidInputError`. No attempt failed.

**Cost.** A circuit beyond the limits is synthesized twice, and its ancillas get noise and can be in another part.

**Open.** Within the limits on operations, the longer `mcx` can still exceed a deadline or the sampling limit for explicit `shots`.
The search for the order of parameters ends after 120 permutations.

**Tests.** `test_circuit_beyond_the_operation_limit_uses_ancillas`, `test_inexact_controlled_gate_with_assigned_parameter`,
`test_controlled_gate_gets_the_values_of_mapped_parameters`, `test_hamiltonian_with_unbound_time_is_refused`.
