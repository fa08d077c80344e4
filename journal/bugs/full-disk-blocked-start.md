# One disk that rejected writes blocked a cold start

Found by an independent model, testing storage.

After `cluster down` or a power failure no replica is a voter, so the election must be unanimous. A replica granted its vote only after storing it, so one full disk of five left every group without a leader.

A non-voter whose disk rejects writes now grants its vote from memory, and says so. The candidate still needs every log compared, and the vote stored on a majority. After a further minority's
damage, at least one replica thus remembers the vote, which suffices to stop a second unanimous election in that term.

A second model put the longest log on that disk. Its replica refused every candidate and could not lead, so it now sends them the entries that they lack.

A later fix covers [files that need a repair](repair-on-unwritable-disk.md), and shows why every replica must run.

Tests: `test_cold_start_needs_only_a_majority_of_disks_that_accept_writes`, and the expected failure `test_cold_start_needs_only_a_majority_of_replicas`, in `tests/consensus/test_restart_rule.py`.
