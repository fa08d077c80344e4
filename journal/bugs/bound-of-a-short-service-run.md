# The bound of a short `service` run took minutes

- Finder: the model that measured `service --scale 0.2 --duration 8 --seed 99`.
- Cause: the flow had one column for the unpinned pairs of each of 2,016 links. Every step of the column generation therefore had all rows, and took 0.4 s. The pinned routes need about 150 steps.
- Fix: the pinned demands are solved alone first, on the rows that they use. One full problem then confirmed that the other pairs fit.
- Wrong guess: degenerate prices. Routing on smoothed prices too had not converged after 8 s either, and gained nothing after the fix.

| Scale, duration, seed | CPU time before, s | After, s |
|---|---|---|
| 0.2, 8, 99 | Over 8, when I stopped it | 3.8 |
| 0.1, 4, 5 | Over 8 | 1.0 |
| 0.4, 5, 7 | Over 8 | 2.8 |

These are single runs on a shared core. The test is `test_only_the_last_problem_has_the_free_pairs_if_a_pinned_bottleneck_decides`.
