# Open: a long pair lifetime delays the move of a worker

Found by an independent model, reading the worker's host. A new owner [waits for one lease and one pair lifetime](../worker-failover.md), so that no device exists twice.
With a lifetime of 8 s, a pinned program does not resume within 5 s of its worker's crash, but within 13 s.

No fix was tried. A shorter wait needs a proof that a cut-off owner uses no pair after its lease has expired.

Expected failure: `test_pinned_program_resumes_on_a_spare`.
