# `cluster up` waited five minutes beside failed disks

Found by independent models, testing storage and the operator's tools. An outage was diagnosed only if a replica was missing. A non-voter without a leader now reports
its disk's state. `cluster up` fails after two checks in a row, and leaves the nodes running because forced recovery needs them.

Tests: `tests/cluster/test_storage_outages.py`.
