# A slow backbone rolled back all of its programs, again and again

- Finder: an independent model, on 400 hosts without a fault, and then on one machine with the backbone throttled to 12% of a core.
- Symptom: 800 small crossing programs were rolled back 7,302 times in 40 s, and nothing committed for 11 s at a time. Release 0.7.0 had 12,143 rollbacks and no result.
- Measured cause: 94% of the rollbacks were `late_report`. A worker kept grants, reports and heartbeats in one heap of timers, ran it for 2 ms, and then computed a whole turn.
  On the slow host that was one or two timers in every 60 to 100 ms, so reports left up to 700 ms late. The shard revoked every run and granted new ones. Each grant started
  its runs within one timer, even if the next grant in the heap had already revoked them.
- Fix:
  - The timers that fell due during one computation all run before the next.
  - Of a shard's due grants, only the last one's leases count.
  - New runs start from a queue, for at most 2 ms in a turn. A controller no longer scans its waiting runs for each grant.
- Wrong guess: that the backlog of grants was the whole cause. The last two changes alone left 7,164 rollbacks. A log of the timers' lateness then showed a heap of only 10 to 35 timers.
- Result: 795 and 927 rollbacks, 141,262 and 132,564 operations, and no gap, in two runs on eight shared cores.
- Second fix: [the schedulers limit crossing programs](../crossing-programs.md#admission), small ones too. One run then had 32 rollbacks and 176,251 operations, but that did not repeat.
  Four later runs, beside other load, had 953 to 1,242 rollbacks, 25,099 to 94,823 operations, and gaps of 1.1 to 5.6 s without a commit. The first fix alone then had 6,587, 16,444 and 11.8 s.
  Most rollbacks are in the first burst, and an initial limit of 64 instead of 256 did not remove them.
- A related loop: a backbone whose turns took 150 ms sent every step late. Its lead follows the median of 32 receipts, and each epoch gave it only one. It now covers two of its own turns.
- A backbone whose every turn took over 200 ms was taken for silent again and again, because the lookahead of 300 ms could not cover two turns. Its own turns may now lengthen that up to the limit of a lease.
  A region waits for it without a timeout while it has no runs of its own.
- Third fix: [turns that fit their slack](late-steps-of-a-slowed-controller.md), [cheap answers to probes](probes-starved-a-late-worker.md) and [no quick return](late-home-took-its-worker-back.md).
  On four shared cores, where the signals left the backbone 5 to 15% of one, a run then had 454 rollbacks, 73,823 operations and a longest gap of 1.2 s. Two shorter runs before these changes had 10 and 29,913 operations.
- Open: in the first seconds, grants can keep the backbone from answering for 0.7 s, so it moves. In two runs with counts by cause, every rollback came from that move, the return, and the new placements while its links counted as down.
- Tests: `tests/devices/test_grant_backlog.py`, `test_overloaded_backbone.py` and `tests/verify/test_starved_programs.py`.
