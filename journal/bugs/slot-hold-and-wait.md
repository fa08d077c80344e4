# Routes held pairs while they waited for slots

Found in the policy comparisons (swapping.md, claim-protocols.md, scale-failures.md) and by an independent review.

Calendars and claims covered links, and pools claimed nothing. With few slots or sequential swaps, two routes each held a half at one
processor until the cutoff. `try-release` could back off without limit. Now such routes claim their slots by wound-wait
(`claim_table.py`), and `try-release` waits after 17 attempts. A pool's links also generate in common rounds, because by reading they
could stay out of phase. The rounds' effect was not measured alone.

Simulator, one seed, 16 programs on a 3 x 8 grid with 2 slots. Cells give the duration and the share of pairs consumed.

| Setting | Before | After |
|---|---|---|
| Default | 5.6 s, 17% | 0.9 s, 100% |
| `try-release` | 2.2 s, 52% | 1.0 s, 99% |
| `wound-wait` | 2.7 s, 38% | 0.8 s, 99% |
| `sequential` | 2.6 s, 43% | 1.5 s, 94% |
| `reserve-after-herald` | 2 of 16 in 6 s, 3% | 1.9 s, 98% |

Test: `tests/devices/test_slot_claims.py`. Lone seed 2859 passes too, but did just before this change.
Cost: one more crossing of the route, or three for a pool. A contended line with 2 slots takes 0.89 s instead of 0.68 s.

## Four slots

A calendar let three swaps overlap at a processor with slots for two, and `hold-and-wait` consumed 92 to 93% of its pairs (3 x 8 grid, three seeds).
With two it consumes 98 to 99%, at the same goodput. Claims gave 99.7% at half of it. Test: `test_hold_and_wait.py`.

## Hubs with fast links

Found by an independent model, surveying deadlines. A lone program with 1,472 gates on two routes through a hub had done under 600 after 20 s, with an estimate of under 1 s.

A hub without dedicated slots lends them on demand. If pairs take less time than a demand's round trip, two links filled every slot with halves that waited for a third, until their cutoff.
That began below 2.4 link delays per pair. Swaps at such a hub now claim their slots below four, and the program takes 1 to 1.7 s. Test: `test_slot_claims.py`.

Claims at every hub without dedicated slots were rejected: with default links, where nothing starves, `pinned` on `hub-heavy` took 4.3 s instead of 2.7 s (simulator, two seeds).
Cost: estimates for these routes are about twice their duration, so fewer deadlines are admitted.

## Open

- Of that experiment's seeds 1 to 10, seeds 5, 7 and 10 pin 312, 288 and 264 data qubits to a processor that has 256. The surplus programs must wait until another ends: 3.5 s on seed 5 and 2.3 s on seed 7.
  That is a shortage of the workload, so the scheduler is unchanged. The experiment's limit of 2 s on the queue wait still counts it as a miss.

`test_hold_and_wait.py` has the expected failure.
