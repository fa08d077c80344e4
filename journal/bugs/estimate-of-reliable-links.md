# `estimate` was pessimistic for several hops of reliable links

Found by an independent model, reading the route model. That took generation times as exponential, [as `explain` did](explain-predicted-generation.md).
These are simulated chains of 200 gates over three hops, with a mean generation time of 4 ms and a coherence time of 100 ms:

| `success_probability` | Estimated fidelity | Fidelity of the run | Estimated duration | Physical time |
|---|---|---|---|---|
| 0.05 | 0.854 | 0.855 | 2.51 s | 2.05 s |
| 0.5 | 0.854 | 0.879 | 2.51 s | 1.87 s |
| 1 | 0.854 | 0.945 | 2.51 s | 1.37 s |

The waits between hops are now scaled by the mean gap of two geometric generation times. Placement and the admission of deadlines use the same model, so they change too for such links.

Test: `test_estimate_has_the_fidelity_of_a_multi_hop_route`.
