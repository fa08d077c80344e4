# Minimum fidelity and purification

## The problem

On `reference`, 13 hops give a fidelity of 0.85, and other users' load lowers any route further. A researcher could not ask for more.
Purification also breaks three assumptions of the data plane: one pair per hop, one waiting half per booking, and Werner states.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a hop gets its pairs | One order at a time, so the generators do not change | Orders of several pairs would save 0.5 ms per pair on an idle link. Other bookings fill that gap on a busy one: 16 parallel gates use 96% of a link |
| A failed round | Only its hop starts again | An abort of the attempt would succeed with 0.665 to the power of the hops, for pairs of 0.9 |
| Who computes the state | The ledger stores each input's storage time, and readers compute the state | Storing the kernel's state is smaller, but nobody could check it without traces |
| Sacrificed pairs in the join | Rows beside the route, matched only while a purifying run is live | New positions on the route would slow the sort of every program |
| Number of rounds | Per route, by least link time, stored in the placement | Per program makes a one-hop gate pay for a 13-hop one |
| The noise that the scheduler uses | A copy in the program's demand | The workers' and the catalog's testbed. After a recalibration, that differs from the version by which the ledger computes `fidelity` |
| The sampler's channel | Three exclusive errors with weights per execution | Three independent errors need no new code, but cannot express every Bell-diagonal state |
| Admission's model | A fixed sample of 2,048 attempts, which takes 1 to 5 ms. Routes with equal devices and windows within 4% share one, so a program on 64 processors plans in 1 s, and took 3.6 s before | A closed form. The storage time is a sum of dependent gaps, and the answer is its tail |

## Slots

A booking claims one slot for each half that can wait, and one slot of a processor stays unclaimed, as before. Two rounds hold two halves per link, so four at a swap.
A processor that a region shares has only four slots. There the two links take turns in making their second input, which needs three.
The test runs crossing programs with a lifetime of 1,000 s, so that no cutoff can resolve a deadlock. It found one: `wound-wait` aborted one younger claim where the older needed three slots.

## Fairness

Links served operations in turn, whatever their pairs. Beside a wide program with two rounds, another user's 640 gates, which take 2.56 s on half a link, took:

| Hops of the purifier; of the other | A turn per operation | A turn per pair |
|---|---|---|
| 1; 1 | 7.8 s | 2.8 s |
| 1; 3 | 5.5 s | 2.9 s |
| 3; 3 | 6.2 s | 3.0 s |
| 3; 1 | 2.7 s | 2.2 s |

The queue now owes its sacrificed and failed pairs, and pays by yielding turns, which costs nothing on an idle link. At first a yielded turn waited for the slots of a purified
booking. A light user's four-hop chain beside 150 `pinned` programs then made 2.0 gates/s, and makes 5.8 without that wait, where it makes 34 unpurified.

## Retries under load

Unequal queues on a route's links spread its heralds, so a minimum that is easy on an idle testbed was nearly out of reach under load. A retry now passes the bookings of
the last few generation times. The others' mean fidelity changed by at most 0.0002. These are single runs of the kernel alone, beside the same 150 programs.

| Route and minimum | Pairs per hop: idle | Loaded | Loaded, with the lead |
|---|---|---|---|
| 4 hops, 0.948 | 1.5 | 2.7 | 2.0 |
| 4 hops, 0.953 | 4.1 | 10.5 | 6.4 |
| 13 hops, 0.85 | 3.1 | 21.2 | 6.2 |

## Wrong guesses

- I expected purification to help `reference` much. One round lifts 13 hops from 0.846 to 0.851, and two to 0.892 at a quarter of the rate. The longer waits cost most of the gain.
- A page chose the formula of `fidelity` by whether any of its hops was purified. The last digit of an acknowledged line then changed as the page grew, which the fault simulation reported as a broken P3.
- Admission's sample was within 25% of most runs on ten kinds of hardware, but up to five times too fast for two rounds on four slots, and three times for a wide program with a minimum. It now models both.
  [The turns](bugs/purification-turns-not-modeled.md) were corrected later. Under `greedy` it stays up to three times too fast, and a wide program with two rounds on four slots can make no progress at all.
- I first only dropped unusable routes. On a real cluster, load then sent a three-hop program with a minimum over five hops with two rounds: 48,000 pairs and 49 s, where the short route took 126 and 0.3 s.
  A route may now cost at most twice the best one, with `cutoff_ms` too.
- The default `executions` took one hop as free of random storage. Two rounds with a memory of 100 ms then scattered 3.3 times their binomial error. `cutoff_ms` with T2 had the same defect.

## The cutoff study

Its closed form assumed an idle route. Beside one-hop load it held, because bookings go first. Beside multi-hop load it was off by 3 to 18 standard errors.
It also treated generation as exponential, which was 2% high. The study now predicts from the gaps of programs without a cutoff, which was within 6% under four kinds of load.
