# The kernel on one-core hosts

## Questions that one machine cannot answer

The one-core model was 16 to 70% optimistic, and has no tunnels, no unequal cores and no stalls of a hypervisor.

1. Does one controller on a one-core host sustain `reference` at its peak, with TLS and a real round trip?
2. Does the lookahead cover the stalls of such hosts, or do runs roll back without a fault?
3. What does each role cost there? The planner needs those figures.

The smallest cluster that answers them has the 24 hosts of the target, and one load generator.
4. Do the limit on the controller's CPU share and the longer lead end the collapse under overload, and the rollbacks of `pinned`?
