# An executor's stall halved the running limit

- Finder: `tests/ledger/test_wide_plans.py`. No release had this bug, and it has not been seen on real processes.
- Symptom: after a pause of 1 s, the running limit fell from 10 to 5, and four programs were suspended for up to 3.7 s.
- Cause: the controller's links paused for 126 ms during the stall, probably for want of the executor's credits. That lag decays over 0.6 s. Together with the stall's own rollbacks, it makes three samples in a row look like severe overload.
  The rule that ignores the lag of workers below 50% busy protects an idle cluster, but not the simulator, whose turns take no time.
- Open. A pause for an executor that is silent should not count as lag. The test's first case is an expected failure.
