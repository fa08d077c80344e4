# The earlier end of a remote gate relaxed twice

**Found by** an independent model, comparing counts with density matrices. With measurements of 0.1 ms and 5 ms at the two ends, 40 remote
gates left P(1) = 0.122 instead of 0.285. Routes of several hops added 2-4% of idle time on uniform testbeds.

**Cause.** A remote gate's recorded time is that of its later end. With Pauli frames, the other qubit's next operation can precede it. The
sampler raised that negative wait to 0, and counted the overlap in both the wait before it and the wait after it.

**Fix.** If qubits relax, each end reports its own declared time, the ledger stores both, and the gate acts on each qubit at that time. For results
without them, a remote gate acts on a qubit no later than the start of its later operations, so the waits add up to the elapsed time.
Delaying the later operations instead would let a qubit relax after its measurement has begun.

That bound alone was the first fix. It left the relaxation until the later end's time before the gate instead of after it, if the qubit then idled.

**Cost.** With T1 or T2: 24 more uncompressed bytes in a report for each end, and 16 in a page for each remote result. Seeded counts of such programs differ.

**Tests.** `test_the_earlier_end_of_a_remote_gate_*`, `test_each_end_of_a_remote_gate_acts_at_its_own_time`, and `test_declared_times.py` across pages and a failover.
