# Placing a program with thousands of parts stopped its scheduler

Found by a model that tried the documented limits, and listed as a known issue in 0.7.0.

The search uses matrices over all pairs of a region's processors, and built each in one step. It now builds them in blocks of rows, and the beam yields after every 16 parts.
The placements of chains and rings with 2 to 3,500 parts are identical before and after, under both built-in policies.

| Parts; processors | Longest step before, s | After |
|---|---|---|
| 300; 1,024 | 0.07 | 0.04 |
| 1,000; 1,024 | 0.28 | 0.02 |
| 3,500; 4,096 | 5.5 | 0.14 |

These are single runs on one core of a busy machine. The total time is the same within the noise.

## What failed

I first wrote a greedy search without matrices, which put each part near its placed neighbors. It took a quarter of the time, and was better on chains and trees.
But a ring of 961 parts got a route of 32 hops instead of 11, and a band twice the mean hops, so it would have refused programs that 0.7.0 accepts.

## Test

`test_search_in_blocks_of_rows_finds_the_same_placement`.

## Small programs

A program with at most 64 connected pairs of parts was searched in one step. If its first placement had no usable route, that step built the tables of the whole testbed.
Such a search now runs in steps too. For eight parts with a short cutoff on 4,096 processors, the longest step fell from 4.3 s to 0.44 s, in single runs.
The test is `test_search_after_an_unusable_route_runs_in_blocks_of_rows`.
