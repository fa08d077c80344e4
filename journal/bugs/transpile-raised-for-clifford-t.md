# `transpile` raised for a Clifford+T basis

**Finder.** An independent model, testing the backend's translation stage against 0.5.0.

**Symptom.** `transpile(circuit, backend, basis_gates=...)` raised `Invalid plugin name qlease for stage init` for a Clifford+T basis. No release has this bug.

**Cause.** For that basis, Qiskit 2.6.3 looks up the backend's translation stage among the init plugins.

**Fix.** qlease also registers an init plugin, which returns Qiskit's own translation for the target. Without entry points, the backend names no stage, because `default` would select the init stage.

**Cost.** A second entry point, so an editable installation must be reinstalled.

**Test.** `test_clifford_t_basis_has_the_translation_of_qiskit`.
