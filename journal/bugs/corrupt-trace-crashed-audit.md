# A corrupt trace ended the audit with a traceback

Found by an independent model, testing the operator's tools. The traceback did not name the file.

**Cause.** Nothing handled an undecodable frame or record.

**Fix.** The audit names the file, and says to truncate it, after which it counts as a lost trace. It does not skip the file by itself, because that would excuse unlisted pairs silently.
Traces have no checksum, so damage that still decodes can give a false violation.

**Cost.** None.

**Test.** `test_corrupt_trace_is_named_with_a_remedy_that_works` in `tests/verify/test_audit.py`.
