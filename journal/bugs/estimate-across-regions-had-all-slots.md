# The estimate of a program across regions had all slots

**Found by** a model that compared estimates with runs on an idle cluster.

**Symptom.** Twenty gates over five hops with `min_pair_fidelity` = 0.955 were estimated at 1.0 s and 1,025 pairs, and took 26.5 s and 25,670. Within one region the estimate was right.

**Cause.** The backbone has half of each processor's slots, so two rounds of purification take turns. Admission knew that, but the forecast ran the kernel on the whole testbed.

**Fix.** The forecast of a placement that spans regions uses the backbone's testbed. The estimate is now 17 s and 16,702 pairs; one run took 27 s and 26,458.

**Test.** `test_estimate_across_regions_has_the_slots_of_the_backbone` in `tests/purification/test_crossing_routes.py`.
