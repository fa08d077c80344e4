# A credit for one-hop requests blocked a swap until its cutoff

Found by an independent model, testing deadlines on unusual testbeds.

On a tree of five processors with two communication qubits and a pair lifetime of 2 s, five programs that need 1 to 3.5 s took up to 58 s, without a fault.
With `unavailable_timeout_s=10`, one failed. Heralds came in short bursts, one lifetime apart. With a lifetime of 40 ms, the same waits are only a slowdown.

## Cause

A processor that shares its slots could lend all of them to one link with one-hop requests. A booked pair of that link then filled one slot at each end.
The other credit stayed at the generator, and waited for the neighbor's slot. That slot held the half until the swap, and the swap's second link needed the credit's slot.
Only the cutoff broke the cycle. Slot claims did not prevent it, because they count only other claims.

A sweep of random testbeds with 1 to 4 slots and a lifetime of 30 s found more waits of this kind:

- With four slots, routes claim nothing, and their halves could fill a hub while each waited for another link.
- An offer that waited for such a hub's slot timed out, and its program rolled back.
- Under `reserve-after-herald`, a spare pair filled the slot of a claim, and its own run waited for that claim. A half that arrived after its run had ended also stayed until it expired.

## Fix

Processors apply wound-wait to the slots themselves, in the order of the bookings (`slot_preemption.py`). The oldest starved booking revokes another link's credit, or aborts the youngest
attempt with a half. Pools have no bookings, so their generators evict spare pairs. `greedy` keeps its cycles, because it is the control that shows them.
Three link messages are new: `CreditRevocation`, `AbortRequest` and `Eviction`.

Two attempts failed:

- Revoking a credit during a generation. Beside busy swaps, a one-hop link with an attempt period of 50 ms or a delay of 5 ms got no pair in 3.8 s.
- Keeping spare pairs out of a link's last slot. The pairs of aborted attempts still blocked 6 of 240 seeds.

| Seeds that waited for a cutoff or rolled back | Before | After |
|---|---|---|
| Default settings | 6 of 240 | 0 of 3,000 |
| `reserve-after-herald` | 18 of 240 | 0 of 1,500 |
| `wound-wait`; `sequential` | | 0 of 500 each |

## Cost

An aborted attempt loses its pairs. The shard does not learn of an eviction, so it may reserve that pair, which costs one attempt.
Remote operations per second in `benchmarks/simulated_goodput.py`, seeds 1 and 2:

| Workload | Before | After |
|---|---|---|
| `mixed` | 62,128; 60,257 | 62,128; 60,343 |
| `pinned` | 9,354; 9,499 | 9,401; 9,466 |
| `mixed` on `hub-heavy` | 35,451; 35,346 | 35,517; 36,070 |

## Test

`tests/devices/test_blocked_credits.py`. Its `check_random_mix` runs one seed of the sweep.
