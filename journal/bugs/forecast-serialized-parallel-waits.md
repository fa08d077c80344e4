# The sampling forecast serialized parallel waits

**Found by** an independent model, testing recent fixes. With 200 qubits that each wait 100 ms and 1,000,000 shots, an idle cluster took 95 s for an admitted deadline of 20 s.

**Cause.** The forecast spread the operations evenly over the run, in source order. A circuit written qubit by qubit then seemed to have almost no waits, so exact relaxation seemed cheap.

**Fix.** Each operation of the forecast starts when its predecessors in the dependency graph have ended. The program now takes 0.8 s, with twirled counts and their note.

**Cost.** One more pass over the graph if the testbed has qubit noise. Such circuits get twirled counts from fewer shots on. The forecast still omits contention for links.

**Tests.** `tests/sampler/test_forecast.py`.
