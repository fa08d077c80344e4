# A replaced host that was moved back voted with its old log

Found by an independent model, testing deployments in network namespaces.

## How it showed

A host was replaced while it was cut off, and its processes kept running. After a second `replace-host` back to it, they were voters without what its successor had acknowledged.
With one peer that had been down, they elected a leader, and three programs were lost. Without a fault, that host's gateway answered 503 for good.

## Cause

Only the dialer stated its epoch, and it assumed the acceptor's from the address. `deploy.yml` does not restart a running service, and the supervisor read its nodes once.

## Fix

Both sides of a handshake state their epoch. A supervisor restarts its nodes when the cluster file gives its host other nodes or epochs. Each epoch has its own voter record, so the replicas start as non-voters.

## Tests

`test_dialer_refuses_a_process_of_an_earlier_epoch_at_the_present_address` in `tests/transport/test_framing.py`, and
`test_replaced_host_that_still_runs_takes_over_with_new_processes` in `tests/cluster/test_deployment.py`.
