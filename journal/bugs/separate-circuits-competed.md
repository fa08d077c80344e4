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

## With a deadline

`deadline_s` kept the circuits side by side, because separate submissions are admitted together only then. They now run in sequence too, and each is submitted with what remains of the call's deadline.
A job that may have to repeat its circuits starts that in the background, because the deadline also runs while nobody asks for the result.

- Rejected: the whole `deadline_s` for each circuit, with which a call could take that many times as long. One batch is admitted as a whole, but has the limits above, and none that spans regions may have a deadline.
- A tester found that the first version retried a 429 with the same remainder, so a call with `deadline_s` = 6 returned after 19 s. Each attempt now has its own, and the retries end at the deadline.
- Cost: a later circuit can be refused after earlier ones have run. The error has a note with the time that remained.
- Tests: the cases `with a deadline` of the tests above, `test_circuits_in_sequence_share_the_deadline_of_their_call` and `test_circuit_that_no_longer_fits_the_deadline_of_its_call_is_refused`.
