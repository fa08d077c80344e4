# `simulate` and `chaos` could not tell an unavoidable late pair from a bug

Found in a review of the audit.

**How it showed.** Once the audit counted every late or unlisted pair, about one seed in ten failed, because [no protocol lists](final-state-listed-late.md) the last heralds of a worker that is cut off.
The `cause` that was meant to separate those was too wide: one lost message on each path to a relay within a second, any outage nearby, or any long turn of a real worker.

**Fix.** The decision is made for each pair. The simulator records which processes received a copy of its herald. Only the time in which none of them ran with a path to the leader is added to that pair's limit,
and the revocation must still be in time. `chaos` records when each of its faults held, and matches that with the turns in the worker's trace. `audit` fails either way.

The stricter rule found a bug within 600 new seeds: a leader that reached no relay never asked through its followers.

**Cost.** A traced simulation keeps its copies, grants and link frames in memory.

**Tests.** `test_fault_explains_no_pair_*` in `tests/verify/test_herald_copies.py` disable parts of the recovery and expect violations. `tests/verify/test_injected_isolations.py` covers `chaos`.
