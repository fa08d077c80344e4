# Partitions and the points of a batch did not repeat

**Found by** an independent model, testing answers. Sixty equal requests gave 12 partitions, and a noisy point differed from the same
point alone with `seed + i`.

**Cause.** Mt-KaHyPar's `LARGE_K` preset keeps state between calls, whatever the seed. All points of a program drew their errors from
the first point's generator.

**Fix.** Only the `DETERMINISTIC` preset is used. Each point draws everything from its own generator, in sizes that do not depend on
the other points.

**Cost.** The removed preset was about three times faster on dense graphs. Errors are drawn once per point instead of once per batch of shots.

**Tests.** `test_partition_of_a_dense_graph_does_not_depend_on_earlier_calls` and `test_each_point_has_its_own_seed_with_noise`.
