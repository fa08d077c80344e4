# Regional schedulers ran an ordered batch side by side

- Finder: a model that reviewed the [ordering of batches](../executions-on-real-routes.md#ordering-a-batch), on 192 processors with regional schedulers.
- Symptom: 19 of a batch's 24 programs overlapped their predecessor, in two regions. Without regional schedulers none did. Where the regions' devices differ, the points get different noise.
- Cause: a scheduler shares the programs that have waited 0.5 s with idle regions. An ordered batch always has such programs, and each scheduler orders only its own.
- Fix: a program with a `sequential_batch_id` stays in its region.
- Cost: such a batch waits in a busy region although another is idle.
- Test: `test_sequential_batch_is_not_shared_with_idle_regions` in `tests/catalog/test_regional_admission.py`.
