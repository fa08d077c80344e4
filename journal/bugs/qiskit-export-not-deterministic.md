# One Qiskit circuit exported to different sources

**Found by.** An independent model, testing the researchers' interfaces after the first fixes.

**Symptom.** A keyed retry of a quantum volume circuit got 409 in 10 of 10 tries, and one seed gave different counts on the
virtual clock. A two-qubit unitary took up to six remote gates. Unnamed registers and loop variables changed the source too,
and a delay that depended on a loop variable was refused.

**Cause.** With every standard gate in the basis, Qiskit picks any of the entangling gates for each unitary. Automatic names
come from a counter of the process. The exporter joins a delay's parameter to its unit.

**Fix.** Unitaries are synthesized last, to `u` and `cx`. Automatic names are renumbered by first appearance. Loops with such
delays are unrolled, and a swept delay at any depth runs as separate programs.

**Cost.** Sources differ from those of 0.5.0, so a key from before the upgrade gives 409 for these circuits.

**Tests.** `tests/client/test_qiskit_names.py`. Thirty library and modified gates exported identically in two processes, each
with the right unitary.

**Attempts and limits.** `transpile` refuses `unitary` in `basis_gates`; it takes a `Target`.
