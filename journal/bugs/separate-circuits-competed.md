# The circuits of one Qiskit or PennyLane call lowered each other's values

- Finder: the model that ordered the primitives' programs named `QleaseBackend.run`. A model that reviewed that change measured it, and found the same in PennyLane's device.
- Symptom: the parity of a GHZ state over two hops, with `memory_coherence_ms = 100`, was 0.539 ± 0.019 for one circuit and 0.416 for 48 copies. PennyLane gave 0.545 and 0.436.
- Cause: each circuit is a submission of its own, and the cluster orders only the programs of a batch. They shared the links, so their pairs waited longer.
- Fix: `client/interference.py` decides for the backend, the primitives and PennyLane. With T1, T2, overrides, purification rounds or pooled pairs, they submit in sequence.
  Otherwise only the scheduler knows the hops, so they run side by side, and repeat in sequence if a gate consumed several pairs. The primitives had ignored pooled pairs.
- Rejected: one batch of `sources` loses each program's name and `counts`, and holds only 128 circuits. An estimate for each circuit compiles and simulates it.
- Cost: `run` returns only when the last circuit is accepted if it submits in sequence, and a refusal of a later circuit comes after the earlier ones have run. Circuits with several hops run twice.
  Explicit `executions` avoids both.
- Tests: `test_backend_runs_circuits_in_sequence_if_waits_change_their_noise` and `test_pennylane_runs_tapes_in_sequence_if_waits_change_their_noise` in `tests/client/test_job_states.py`.
