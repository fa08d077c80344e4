# Open: `estimate` is pessimistic for several hops of reliable links

Found by an independent model, reading the route model. That takes generation times as exponential, [as `explain` did](bug-explain-predicted-generation.md).
These are simulated chains of 200 gates over three hops, with a mean generation time of 4 ms and a coherence time of 100 ms:

| `success_probability` | Estimated fidelity | Fidelity of the run | Estimated duration | Physical time |
|---|---|---|---|---|
| 0.05 | 0.854 | 0.855 | 2.51 s | 2.05 s |
| 0.5 | 0.854 | 0.879 | 2.51 s | 1.87 s |
| 1 | 0.854 | 0.945 | 2.51 s | 1.37 s |

No fix was tried. Placement and the admission of deadlines use the same model, and shorter estimates would need their margins measured again.

Expected failure: `test_estimate_has_the_fidelity_of_a_multi_hop_route`.
