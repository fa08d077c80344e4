# Repeating a failed `deploy.yml` kept the earlier wheel

Suspected by an independent model, reading the playbook. A changed wheel with the same version was reinstalled only in the run that copied it. If pip failed there, the next run reported success with the old code.

The playbook now records the wheel's checksum after the installation, and compares with that. The test suite has no Ansible, so these tasks were run once, over a local connection, with a failing and then a working installation.
