# Two clusters took each other's ports

Found by an independent model, testing the operator's tools.

## How it showed

A copied or restored data directory was started while one node of the original was down. Its replica joined the original's group and lost its own programs, or its gateway
acknowledged the original's submissions. Two starts at once could both succeed on the same URLs.

## Cause

A port was reserved by a bound socket with `SO_REUSEADDR`, which the node needs, and which also admits another launcher. A copy had the same cluster secret.

## Fix

Each port also has a lock, an abstract Unix socket that the supervisor holds. `cluster up` writes a new secret at each start, so two directories never authenticate each other.
Binding without `SO_REUSEADDR` would have refused a cluster its own ports during `TIME_WAIT`.

The supervisor holds twice as many descriptors. A running cluster of 0.5.0 or earlier holds no locks. A copy that starts while the original is fully stopped keeps the URLs, as a restore should.

## Tests

`test_reserved_ports_are_taken_although_no_node_listens` in `tests/cluster/test_options.py`, and `test_copy_runs_beside_an_original_whose_nodes_are_down` in `tests/cluster/test_identity.py`.
