# A failed first deployment marks its plan as founded

Found by an independent model, running the playbook on hosts in namespaces that held an earlier plan's data. Every coordinator exited, but the playbook succeeded. After the data was removed,
the replicas waited as if they had lost their disks, and `cluster init` refused. `force-recovery` ended the wait. Version 0.5.0 had no markers, and not this fault.

**Cause.** `deploy.yml` wrote `founded-groups/all` once systemd had forked the nodes.

**Fix.** The playbook waits until each coordinator has this cluster's markers for its own replicas, and fails otherwise. A module on the host derives their names,
because admins copy the playbook between plans, so it cannot contain the cluster's ID. Waiting only where systemd reports a change was rejected: a unit that keeps restarting counts as running.

**Cost.** A first deployment waits for the elections. Beside running nodes of 0.5.0, which write no markers, the playbook waits 60 s and then succeeds.

**Test.** `tests/cluster/test_deploy_playbook.py` runs the tasks after the start with Ansible, beside real nodes.
