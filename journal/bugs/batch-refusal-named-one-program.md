# A batch's refusal named a deadline that was refused again

- Finder: a model that tested ordered batches with the deadlines that their refusals name.
- Symptom: 12 `sources` of three sizes were refused with 1.07 s, 1.09 s and 1.11 s, and only then with the 2.5 s that were admitted. Each longer circuit added a refusal.
- Cause: admission raised the refusal of the first circuit that misses the deadline alone, before it had judged the batch.
- Fix: it judges the batch first, and that refusal has the index of the first such circuit.
- Cost: a batch with a short deadline is planned fully before its refusal, whose message lacks the parts of one program's time.
- Test: `test_first_refusal_of_a_batch_names_a_deadline_that_is_admitted` in `tests/scheduler/test_mixed_batches.py`.
