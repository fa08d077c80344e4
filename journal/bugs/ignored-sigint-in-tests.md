# A test that sends SIGINT failed in a background job

**Symptom.** `make test &` failed in the test that expects "Waiting for the answer", and never in the foreground.

**Cause.** A shell without job control starts a background job with SIGINT ignored. Children inherit that, and Python then installs no handler, so the
command under test never saw the signal. Two other tests had a fixture for this, and the third did not request it. `(trap '' INT; pytest ...)` reproduces it every time.
A first attempt under `timeout` passed, because `timeout` installs its own handler.

**Fix.** One session fixture in `tests/conftest.py` replaces the ignored disposition with a handler that does nothing, which children do not inherit.
The product is right to keep ignoring the signal.

**Test.** `tests/test_background_job.py`.
