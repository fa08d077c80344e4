# The record of a batch had another ID

- Finder: an independent model, testing the gateway and the client.
- Symptom: after the first program was deleted, the record had the ID of the second.
- Cause: the ID was derived from the remaining programs.
- Fix: the record stores `batch_id`. No attempt failed.
- Cost: an optional field in `batch.json`.
- Test: `test_record_keeps_the_batch_id_after_the_first_program_is_deleted`.
