# A repeated export removed the only copy of a deleted program

Found by an independent model, testing saved records. After one program of a batch was deleted, exporting the batch again removed that program from the directory, with exit status 0.

The refusal covered only saved programs with a source, and only if another one was downloaded again. It now covers every saved program of the same batch.
Another independent model showed that the first version omitted the submitter's own record, and refused a complete batch with equal IDs from another cluster.

Exported tables had no manifest, so they could not be told from another run's. [Output directories](../output-directories.md) describes the rule that replaced this fix.

Tests: `test_export_does_not_remove_programs_from_an_earlier_export` and the next one, in `tests/client/test_record_commands.py`.
