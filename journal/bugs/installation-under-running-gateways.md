# An installation broke the running gateways

- Finder: an independent model, which replaced the package under the nodes of 0.7.0, as `deploy.yml` does before `restart.yml`.
- Symptom: every estimate got 500. After the compilers' fork server was killed, every submission did too.
- Cause: a compiler imports some modules at their first use, and a new fork server imports all. They then came from another release than the rest.
- Fix, partial: from this release on, such a job gets 503, so clients use another gateway, and a sampler repeats it. The manual now installs and restarts one host at a time.
- Rejected: a virtual environment for each release. A supervisor starts nodes with its own interpreter, so `cluster restart` would no longer change the release. And an upgrade runs the playbook that 0.7.0 has put into the plan.
- Open: a gateway of 0.7.0 still answers 500 until its restart. Its code is released. No expected failure shows it: the test would need a running gateway of 0.7.0, and this release answers 503.
- Test: `test_defect_is_an_outage_once_another_release_is_installed`.
