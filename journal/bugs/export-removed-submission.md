# An export by ID removed the submission from the run's record

Found by an independent model, testing records.

**Symptom.** After `qlease export ID -o DIR`, that run's record in `DIR` had no source, seed or bindings, and `rerun` refused it.

**Cause.** A cluster stores no submission, and `save` replaced any earlier record.

**Fix.** `save` keeps the provenance of each program with the same ID and submission time. It refuses if the new record lacks programs of that batch.
A record still replaces that of another run, as documented.

**Cost.** `save` decodes the earlier manifests.

**Tests.** `tests/client/test_record_commands.py`.
