# A rerun into a program's directory corrupted its batch's record

Found by an independent model, testing records.

**Symptom.** After a rerun of `DIR/program-1` on a cluster into that directory, `DIR` was unreadable or listed counts under the wrong points.

**Cause.** The repeated program starts at point 0. Neither `save` nor `load_record` checked the batch, and the command repeated one program as a batch.

**Fix.** Saving another run into a batch's `program-N` is refused, by the commands before they submit. `load_record` validates the point ranges.
`qlease rerun` repeats a program as one program, like `rerun_record`.

**Cost.** A record that is already corrupt no longer loads as a batch; each of its programs does.

**Tests.** `tests/client/test_record_commands.py`.
