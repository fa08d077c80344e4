# A host that was repaired on a plain spare could not be removed

Found by an independent model, testing the operator's commands on deployments.

## How it showed

After a repair on a spare that was added without `--coordinator`, `remove-host` found no host for the dead host's gateway, and advised `add-host NAME --coordinator 0`.
That command refused the spare, so the removal needed one more machine.

## Cause

Only a host that was added with `--coordinator` gets the gateways' certificate, and nothing could give a listed host that option.

## Fix

`add-host` accepts a plain spare for the failure domain whose replicas it has, renews the certificate, and lists the host under `[coordinators]` and `[gateways]`. The refusal names that host.
`remove-host` cannot do this alone: the gateway would start before `deploy.yml` has copied the certificate.

## Test

`test_dead_host_is_removed_once_its_plain_spare_has_joined_its_failure_domain` and `test_listed_host_joins_the_gateways_of_the_inventory_once` in `tests/cluster/test_repair.py`.
