# More than one controller

**Not built.** This entry has the problem and the options that were considered on paper.

## The problem

One controller schedules the whole testbed. On a one-core host it took 0.75 of the core at 66,000 operations/s ([measurements](small-hosts.md)), which suffices for `reference` and not for `large`.
0.5.0 made 208,000/s there on 430 hosts. In the simulator, the controller's messages and peers more than double from `reference` to `large`, and so do those of its relays;
`tests/cluster/test_scaling.py` marks that as an expected failure.

## Options

| Option | Verdict |
|---|---|
| A program's home controller orders foreign links by message | Each gate of a chain waits for a real round trip and a lookahead, about 9 times its declared time by estimate |
| A foreign route preempts a region's slots | Unsound: the region has already computed, and sent, steps that use them |
| Fixed periods of each link for crossing routes | Idles the links while no route crosses. A fixed calendar made 5,150/s against 7,490 in a prototype |
| **A backbone controller for crossing runs, which computes further ahead than the regions** | To be built first |

## The backbone

- `worker-0` schedules the runs that span regions, and one controller per about 96 processors schedules the others. `link_workers` names the regions, so no stored field is new.
- A region's lookahead is at most half of the longest, and the backbone's lead at least two thirds of it. So a region learns of each period in which the backbone uses a link before it computes that time.
- The backbone's steps pass through the region, with numbered rows that suspend and resume the link's generator. A row that arrives after a local birth in its period rolls the crossing run back.
- A processor of a crossing run gives the backbone half of its slots. The region drains them before it declares the run ready.
- On a contended link the backbone rests for half of the time. Placement keeps an unpinned program in one region.

A crossing run would start about 0.2 s later, and admission would have to learn of the halved slots.
