# `TestbedSpec(links=[...])` raised `TypeError`

Found by a model that declared a repeater chain as a researcher would.

**Symptom.** `submit` on a `VirtualCluster` raised "unhashable type: 'list'".

**Cause.** The constructor of a msgspec struct converts nothing, and caches use the testbed as a key.

**Fix.** The client converts a user's `TestbedSpec` as it does a testbed file, so lists, tables and NumPy's values work, and a wrong type is refused with its key.

**Test.** `tests/client/test_testbed_choice.py`.
