# A custom gate with a standard name had its angle applied twice

**Found by.** An independent model, testing the clients.

**Symptom.** In a batch, a user's gate named `rzz` with the argument `2 * gamma` gave expectation values of 0 and -1 instead
of 1 and 0.71. A QAOA ansatz loaded from OpenQASM 3 has such gates. A parameter or register named `true` or `false` was read
as the literal.

**Cause.** `transpile` matches its basis by name, so it kept the gate. The exporter then wrote a definition that already had
the expression, and passed the expression again.

**Fix.** `inline_definitions` replaces every operation that is not of a library class by its definition before Qiskit sees
its name, also in blocks and under modifiers. The two literals are renamed in the exported text.

**Cost.** The source of such circuits differs from that of 0.5.0, so a key from before the upgrade gives 409 for them.

**Tests.** `tests/client/test_qiskit_names.py`: eight names in four usages, against the state vector.

**Attempts and limits.** Of 50 likely names for parameters and registers, only those two gave wrong results. The first
version read `type(operation).__module__`, which is None for Qiskit's singleton classes.
