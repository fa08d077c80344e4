# Load starved a program with a short cutoff or a high minimum fidelity

Found by an independent model, testing the kernel. A seeded search over options and load then found the other cases.

**Symptom.** Beside a busy link, 21 gates over two hops with `cutoff_ms = 0.01` had not finished after 110 s. Alone they took 2 s.
Under `try-release` and `wound-wait`, one-hop gates got no pair beside wide purifying programs.

**Cause.** Admission models an idle route. Under load, the links' attempts have different phases, and hops wait for bookings and slots. The two claim protocols never waited for one-hop requests.

**Fix.** After a timeout, an attempt passes recent bookings, and a busy link restarts in the phase of its order. Every fourth timeout under contention is followed by an
[exclusive try](../idle-route-for-retries.md). Every claim protocol now leaves one-hop requests their turn.

**Tests.** `tests/verify/test_limits_under_load.py`.
