# Throttles, stall detectors and constants

The aim was to have fewer of each than release 0.7.0. **That is missed in all three.** This compares 736c5182 with 6c45fb0f.

## Method

The scope is the path from a program's start to its commits: `devices` without its kernel, `catalog/controllers`, `catalog/leader.py`, `ledger/leader`, `ledger/finality.py`, `ledger/state/{runs,intake}.py`,
`protocol/pacing.py`, `raft/health`, `raft/election.py`, and the modules of `scheduler` with `load` or `crossing` in their names.

- A *constant* is an upper-case name at the top of a module whose value is a number or arithmetic. A script counted them in the syntax trees, so sizes and formats count too.
- A *throttle* holds work back in response to a measurement of the hosts. A *stall detector* turns a delay into a rollback, or ends a wait. A model listed both from the code, also in `scheduler/reservations`.

## Counts

| Constants | `devices` | `catalog` | `ledger` | `protocol` | `raft` | `scheduler` | All |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 77 | 60 | 79 | 25 | 20 | 10 | 271 |
| Now | 69 | 64 | 86 | 27 | 23 | 15 | 284 |

| Throttle | 0.7.0 | Now |
|---|---|---|
| Running programs | `ConcurrencyController` | The same |
| Crossing programs | `StartGate` | `CrossingLimit` |
| An executor's rows | `BacklogEstimator` | Credits |
| A controller's idle time | `MAX_BUSY_FRACTION` | The same |
| Turns while receipts are due | `is_behind` | `is_receipt_due` |
| The lookahead | Stalls and load | Also turns and `RelayQueue` |
| A shard's grants | `CongestionWindow` | The same |
| A shard's batches | `choose_pacing` | The same |
| A turn's events | A fixed number | `TurnLimit` |
| A slow leader's pages | A fixed number | `Sweep.page_limit` |
| Repeated rollbacks | | Backoff |
| Refusals for a shard's load | | `SaturationMeter` |
| **Count** | **8** | **12** |

Both versions have eight stall detectors. A shard has a worker's silence, late reports, an overdue attempt and the stall timeout. A worker has its lease, and the timeouts for a frame, the backbone and the relays.
The timeout of credits and a pair's limit in every entry make **ten** now.

## What was removed, and what could not be

| Candidate | Without it | Verdict |
|---|---|---|
| The fast estimate of the receipts' round trip, and its count of samples | Backbones with turns of 150 and 250 ms had no later rollback, because the lead covers a controller's own turns | Deleted |
| The limit of a window to 32 turns | The window follows a long turn at once | Deleted |
| The rule that an executor takes half of a backlog above 0.75 windows; parts of half a window; credits at a quarter | One share of the window serves all three | Replaced |
| `RelayQueue` | Four seeds of each case showed no difference. But 2 of 50 then had later rollbacks, and real relays with 1.5% of a core caused 133 in 4 s, against none | Kept |
| The backbone's timeout | Not tried. A cut between the backbone and a region would stop that region's own programs for seconds | Applies only while it has any |
| The workers' lag and late steps as inputs of `ConcurrencyController` | Not tried. Pauses and credits protect the workers, but this is also what turns their overload into refusals | Kept |
