# Replacing a majority of hosts gave two clusters, or an empty one

Found by an independent model, testing deployments.

## How it showed

Two of three coordinators' hosts were replaced before one `deploy.yml`. The old hosts got no new cluster file and kept serving, while the new ones elected a leader with the third.
Acknowledged programs and a revocation were missing there. With all three replaced, the new hosts founded an empty cluster.

## Cause

`replace-host` edited the plan without asking the cluster.

## Fix

It refuses to replace a replica that answers and has seen an election, unless its peers alone are a majority of voters. A silent one can always be replaced, because that is how a group recovers from two dead hosts.
The command then says that they must stay off: nothing can stop a majority that neither it nor the third replica reaches.

An empty replica of a group with a majority of replaced hosts counts as erased, and waits for a peer with data. The command takes up to 3 s longer if a replica is silent.

## Test

`test_majority_of_hosts_is_not_replaced_while_it_runs_and_its_successors_start_no_empty_group` in `tests/cluster/test_deployment.py`.
