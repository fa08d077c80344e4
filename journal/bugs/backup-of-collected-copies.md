# A backup of a plan's directory copied the last audit's data

Found by an independent model, testing deployments. After `collect.yml`, `cluster backup --data-dir PLAN` succeeded with 3 of 13 acknowledged programs.

The refusal of a stopped deployment tested for a file that only a host's data directory has, so the plan counted as a stopped single machine. It now tests the cluster file.

The test is `test_backup_refuses_the_copies_that_were_collected_in_a_plan` in `tests/cluster/test_deployment.py`.
