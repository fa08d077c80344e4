# An unmeasured circuit hid the counts of its batch

Found by a model that compared results with Aer's.

**Symptom.** `SamplerV2` raised for nine pubs of which one measured nothing. `submit_batch([measured, unmeasured])` had no `counts`.

**Cause.** A batch had counts only if every program had. From nine pubs on, the sampler joins them into batches.

**Fix.** A point that was not sampled has empty counts, unless none was sampled. Keeping unmeasured pubs out of batches would have left the same fault for a circuit that is too wide to sample.

**Test.** `check_unmeasured_circuit` in `tests/client/test_batches.py`, on the virtual clock and on a cluster.
