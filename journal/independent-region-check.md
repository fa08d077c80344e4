# An independent check of regions

A model that wrote none of [the regions](regions.md) read their code, and tried to break each promise with them. No run gave a wrong answer, used a pair twice or late, or lost a result.

## Findings

Figures are from the simulator, on a line of six processors in two regions. `tests/devices/test_regions.py` has a test of each, which failed before its fix.

| Defect | Effect | Fix |
|---|---|---|
| A processor lost half of its slots while routes had claimed them all | Hold-and-wait until the pairs expired, in 3 of 30 loaded grids with long lifetimes | The claim limit falls at once, and the slots follow when the claims fit |
| `wound-wait` aborts one claim for each slot that it needs, which is too few after the limit falls | A cycle of claims that no expiry ends | Unfinished claims beyond the new limit are aborted |
| A link's shares counted programs, not demand | Beside 15 local programs in a `delay`, a crossing one took 21 s instead of 2.3, and an admitted deadline of 5 s took 6.2 | While no local pair is ordered, the region keeps twice what it has just used: 2.6 s |
| The backbone could lead its share by a pair lifetime | With a lifetime of 10 s, a local program took 3.7 s instead of 0.64 | The lead is at most 24 generation times |
| Slots freed within the testbed's longest attempt counted as taken | One link with attempts of 1 s, in the other region, left a local program 4 pairs/s of 500 | Each link counts them during its own attempt |
| That still counts many for a slow link beside a fast one | The slow link's program made no progress | Such a processor keeps a static split |
| A backbone that restarted at once reused slots that its last process had scheduled ahead | Five halves in four slots, two of them of a run that was rolled back | The region lends them after the earlier schedule |
| Admission omitted the backbone's round trips | From 27 ms one way between all nodes, a crossing program was accepted and rolled back without end | 429 with a `time_scale`, from about 22 ms |
| An update to three slots ended the regions, and one back to eight did not restore them | One controller for any size | They return |

The first four fixes together changed `mixed` on two regions from 40,344 to 40,882 operations/s, and its consumed pairs from 97.8% to 96.7%, in one run each.

## The audit of links

The audit now checks that no two consumed pairs come from overlapping attempts of one link. Network time starts again with the cluster, so equal times can be unrelated.
Comparing log times would need a tolerance, and a trace of each loan a new record. I compare only pairs that one executor process has measured, whose network time never decreases.
The attempts go to files by process and 10 s, which bounds the memory. A region that ignores the backbone's periods fails the check, in the simulator and from a directory.

## What held

| Check | Result |
|---|---|
| 320 random clusters whose attempts mostly succeed, with every claim protocol, pools, purification, cutoffs, drift, pauses, crashes, spares, partitions and lossy networks | Only the restart above, and unlisted pairs of the kind that was documented then |
| Mean storage times of three programs, with repeated stalls of each kind of worker | All within 1.7 standard errors of the run without stalls |
| Twenty programs of either kind against a deadline of the other | Every admitted deadline was met |
| Stars, lines, islands, isolated processors and unequal slots, with 132 processors and 7, 12 or per-device workers | Every program completed, or was refused because it had no route |
| An executor that needs more than its core | Neither kind of program starves. The onset costs up to 2 rollbacks, and up to 6 with one controller |
| Real processes: 144 processors, 7 workers and 3 coordinators on two shared cores, with 44 faults of workers | 254 programs and 217,174 pairs, with a clean audit |
| `resize` and `testbed update` out of and into regions under load, and `doctor`, on real processes | A clean audit |

## Wrong guesses

- A crossing route on slow links seemed to starve because its links rest at different times. It took 42 s instead of 8 beside four local programs on each link, which is its share of a fifth.
- The backbone sends the periods that a pause has moved before any that began when a run stopped just before the pause, so the outdated one would win. In 54 instrumented runs that aimed at it, no such period occurred, and I left the order.

## The test of scaling

Its comparison of relays moved from `reference` and `large` to `large` and `xlarge`. The old cases for workers and relays were expected failures, so no passing assertion was lost, and the limit is the same.
The busiest relay sends 116, 201 and 249 messages to 5, 16 and 26 peers at the three sizes. So its messages would also pass from `reference`, and its peers still grow by 1.6 times in the last step.
