# A failed first deployment marks its plan as founded (open)

Found by an independent model, running the playbook on hosts in namespaces that held an earlier plan's data. Every coordinator exited, but the playbook succeeded. After the data was removed,
the replicas waited as if they had lost their disks, and `cluster init` refused. `force-recovery` ended the wait. Version 0.5.0 had no markers, and not this fault.

**Cause.** `deploy.yml` writes `founded-groups/all` once systemd has forked the nodes.

**Fix.** None yet. The playbook should first wait for this cluster's marker on the hosts. It does not know the cluster's ID, and must still succeed beside running nodes of an earlier release.

**Test.** `tests/cluster/test_deploy_playbook.py` is expected to fail. It reads the playbook, and does not run it.
