# An interrupted Qiskit primitive kept submitting

Found by a model that tested the clients.

**Symptom.** After Ctrl-C in `SamplerV2.run(...).result()`, the process submitted 6 more programs, and exited 13 s later.

**Cause.** A primitive submits in a thread, so only `result()` sees the interrupt, and it did not cancel. The interpreter then waited for the thread.

**Fix.** `result()` cancels the job on `KeyboardInterrupt`.

**Test.** `test_cancelled_sampler_job_cancels_its_programs` in `tests/client/test_interruptions.py`.
