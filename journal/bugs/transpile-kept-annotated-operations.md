# `transpile` kept every annotated operation

**Finder.** An independent model, testing annotated controls, inverses and powers against 0.5.0.

**Symptom.** A transpiled Hadamard test of a Trotter step was refused. Other annotated gates were not optimized, made `qasm3.dumps` raise, and lost their parameters in QPY. No release has this bug.

**Cause.** The target lists `annotated`, so that the export can check a matrix under a modifier. A target cannot distinguish operations of one name.

**Fix.** The translation stage expands each annotated operation without a matrix, a state or a `DiagonalGate` (`client/qiskit_annotated.py`).

**Failed attempt.** An evolution's cached `definition` is outdated after a change of its `synthesis`, so the stage calls the synthesis.

**Cost.** The expansion uses no ancillas and drops an evolution's barriers. Its `cx` count as [possibly derived](derived-gates-beside-a-replaced-gate.md). An annotated operation with a matrix keeps the symptoms, and so does a fractional power with unbound parameters.

**Tests.** `tests/client/test_qiskit_translation.py`, with two expected failures.
