# `explain` predicted too much generation time on reliable links

**Finder.** An independent model, testing the analysis tools.

**Symptom.** On `superconducting`, three parallel hops of exactly 1 ms had a prediction of 1.83 ms.

**Cause.** The harmonic sum is the mean maximum of equal exponential times, but generation times are geometric.

**Fix.** `explain` integrates the probability that some hop has no pair yet, with each link's period and probability.
The same case now gives 1.00 ms. No attempt failed.

**Cost.** Up to 2,048 grid points for each hop, once for each distinct set of link parameters.

**Test.** `test_predicted_generation_is_the_mean_maximum_of_geometric_hops` in `tests/analysis/test_explain.py`.
