# The exported Stim circuit lacked inverted targets and constant records

Found by an independent model, testing Stim outputs.

**Symptom.** `M !0` became `M 0` and `MPAD 1` was omitted, so the file's measurement converter gave wrong detection events for the run's counts.

**Cause.** Inversions are `computed_bits`, which the export applied only to parities, and a constant record has no operation.

**Fix.** The export writes `M !q` and `MPAD`, and feedback reads the complement of an inverted record.
Still open: an `MPAD` with a probability is written first, because it follows no operation.

**Cost.** One line for each constant record.

**Tests.** `test_export_has_the_inverted_and_constant_records_of_its_source`, whose last case is expected to fail.
