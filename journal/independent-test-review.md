# An independent review of the tests that changed since 0.7.0

The model that made this review wrote none of the code or tests in question. It read every hunk of `git diff 736c5182..341d11dd -- tests` that removes a line, and every statement that was added to an existing function.
Where a limit, a timing or a workload had changed, it ran the former one on the present code, unless the tables say otherwise. It did not review new tests, beyond those named here.

## Tests that had become weaker

Each test failed with its planted defect.

| Test | What it had lost | Now | Planted defect |
|---|---|---|---|
| A slow backbone | It ignored the refusals by another region's queue | The first assertion is back, and [the system is fixed](bugs/other-region-hid-the-backbone.md) | The fix removed |
| A stall after one of the controller | Each stall avoided the time in which it causes rollbacks | That time is an [expected failure](bugs/stall-while-awaiting-receipts.md) | None needed |
| The original after a copy has overtaken its upload | It needed a take-over | None after an ordinary copy. After an exact clone that is an expected failure, and had no known issue | An instance ID without the directory |
| A deletion after a restore | The take-over, which is a documented change, always came first | Both orders. Until the take-over, the program is deleted and its object is kept | An instance ID without the history |
| The planner's shards | Under 60, where it was under 40 | Exactly 29 and 57. The old limit rested on 5 ms for a leader's program, which was refitted to 11 ms, and 57 is the plan that was measured | A headroom of 1.65 |
| A pinned program during an update | The submission after the update's start | It is back, and must be refused | No check at admission; no wait of the update |
| An export that is killed | With exclusive renames it mocked a call that never happens, so nothing was killed | The directory is copied at every line, on all three kinds of file system | An empty file before the rename |
| Tokens without the catalog | The grace period's tests went with it, and nothing tested its replacement's limit | Exactly 1 s. The request that gateways of 0.7.0 send to shards has a test | 1.5 s; an empty answer |
| A quota after a lost early record | It called the gateway's wait itself, so nothing tested the route. The case without that wait was gone | Both have a test | No wait in the route; twice the lapse |
| The lookahead of a very slow host | It only had to be under a lease of 1,525 ms, and was 350 ms | It is exact, and the margin for reports is back | Four times the buffer |
| Storage times with slow disks | Only the replicas' disks were slow | The former case passes, and is back | Not planted |

## Edits of the last commits

| Test | Verdict | Planted defect |
|---|---|---|
| Crossing routes | Its three cases with three executions passed or failed by chance: 12 of 48 runs at different start times had the second of [two outcomes](bugs/ties-follow-start-time.md), with or without a fault. A run with a fault must now equal, exactly, a run without one at one of 24 start times. The expected failure compares those 24 | A repeat with new random numbers |
| Wide plans | Exact. Seven programs in a grant instead of one follow [the design](bugs/stall-taken-for-overload.md) | Twice the limit |
| Copies of heralds | As strict. Restarted relays now keep their copies, so the tests erase their disks. The former case of an isolated worker still dates its pairs correctly, and the audit no longer excuses it | No proof is accepted; every confirmation counts as one |

## Fixes of [saturated leaders](saturated-leaders.md) that no test needed

| Fix | Test | Without the fix |
|---|---|---|
| Admission follows saturation | `test_new_programs_avoid_a_leader_with_long_steps_until_they_are_short_again` | Its case with slow steps fails before f39dd21e, and that with entries of 60 ms before d3ca4a51 |
| The successor's measured speed | `test_successor_starts_with_the_speed_that_it_has_measured_during_the_silence` | It starts with under a fifth of its capacity |
| Its paused writes | `test_successor_applies_the_reports_of_its_election_before_the_waiting_submissions` | The submissions come first |
| Heralds from queued reports | `test_heralds_of_queued_reports_are_listed_before_those_reports` | None is listed in 350 ms |

A successor measures its speed only if it has committed reports whose delta has not arrived. In single failovers at 60% and 70% busy it had none, and started as slowly as without that fix.

## Other changes

| Change | Verdict |
|---|---|
| A busy shard's report interval: six executions instead of three | Narrower on purpose. With three, the programs get [prompt reports](prompt-reports.md), and 2 of 10 windows had a median interval under 15 ms instead of over 30 |
| A chain on one link: 60 gates instead of 30 | As strict. With 30, two pauses cost under 30 ms, which the test rejects as too little to show anything |
| Default executions: their end times are sorted | As strict. A repeat ends after the later executions |
| A worker that loses messages: half the gates in half the time | The former workload and limit pass too |
| A cut link: the test stops waiting once the link is down (read only) | It now also requires the program to complete during the cut |
| A path that becomes unusable (read only) | Reversed [on purpose](bugs/latency-failed-running-programs.md) |
| Joins for each round, lapsed leases, runaway loops, excused heralds, the repair's outgoing replicas (read only) | Stricter |
| Frames of one report, and untraced pairs after a crash (read only) | The new allowances are exact: a frame for each 32 heralds, and one revoked pair within 10 ms of the crash |
| Unreported heralds: the relays stay down (read only) | Needed, since restarted ones list those heralds |
| Fidelities in old histories may differ in their last bit (read only) | It follows the changelog |
| The start gate, the share of crossing programs, injected isolations, a delayed creation (read only) | Deleted with their mechanisms. `test_crossing_limit.py`, `test_overloaded_backbone.py` and `test_admissions.py` test the replacements |
| A later map of one node, a program on an added processor, a batch without some counts, the forecast of later executions (read only) | They follow fixes, and assert exact values |
| The rest | New parameters, cases and names |

## Known issues and expected failures

These entries had no expected failure, and have one now: a backup from before `archive set`, points that resemble a summary, a gateway without a scheduler before the upgrade, a second update of an added link,
a loss of 1%, a sudden overload of a leader, and an aborted growth to seven. The existing test of that growth passed even without its fix, because the shard removed four voters in the 5 ms before it stopped.

Three expected failures had no entry, although the reference describes them: what Qiskit changes before an export. They have one now.

These entries still have no expected failure:

| Entry | Reason |
|---|---|
| The two on 400 hosts, both on batches of 128 circuits, a burst on a slow backbone, the cost of exact relaxation | They are real CPU times |
| A gateway of 0.7.0 during an installation, and its rewrite of the map | They need that release |
| The segmentation fault | It has never repeated |
| Objects that stay after a restore, and the refusal of `remove-host --lost` | They are intended, and passing tests assert them |
| A program that exceeds `max_stored_mib` | One attempt, with six programs on a link of its route, stayed within the estimate |
