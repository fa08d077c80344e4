# Qiskit results omitted the sampling note

**Found by.** A model, while it made approximate counts say so.

**Symptom.** The backend and the primitives gave no sign that counts were approximate. For a program that completed without
counts, `SamplerV2` returned zeros. A batch showed only its first program's note.

**Cause.** The adapters took only `counts` from the program object, and read their absence as a circuit without measurements.

**Fix.** Each result's `metadata` has `sampling_note`. A primitive raises if counts are absent for any reason other than a run for
timing only. The command line and the dashboard show every distinct note of a batch.

An independent model, testing the clients, then found that sweeps averaged approximate counts without the note. A sweep's tables, the
tables of counts and the dashboard's `counts.csv` now have it as a column, and plots of approximate counts have a title.

**Cost.** A table of counts repeats the note in each row.

**Tests.** `tests/client/test_sampling_notes.py`.
