# Sweeps and simulations silently measured `reference`

**Symptom.** With `QLEASE_URL` set, `qlease sweep` measured `reference` and did not say so. `run_sweep`, `simulate_program` and `VirtualCluster` did the same.
`run --engine simulator` took the cluster's testbed, but not its policies. An empty testbed file, and `--testbed ""` from an unset shell variable, also meant `reference`.

**Cause.** Each entry point had its own `testbed or "reference"`.

**Fix.** `choose_testbed` decides for all of them, and an unreachable cluster is an error. Commands print its choice, and a sweep's tables keep it.

**Options.** Refusing a file without keys would contradict the rule that every key is optional, so it gives a warning. `LocalCluster`, `cluster up`, `verify` and
`experiment` create clusters of their own, and `rerun` has its record's testbed, so none of them follows `QLEASE_URL`.

**Test.** `tests/analysis/test_testbed_choice.py`.
