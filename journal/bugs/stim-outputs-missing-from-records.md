# Records lacked their detection events, or held another run's

**Found by.** An independent model, testing the clients.

**Symptom.** `rerun -o` and `export DIR` wrote no `detection_events.npz`. In a directory that was used before, the earlier
circuit's file stayed beside the new manifest.

**Cause.** The Stim outputs were no part of `ProgramRecord`. Two of the five paths that save a record fetched them
separately.

**Fix.** The record holds them, so every path writes, loads and replaces them with the tables. `rerun` compares the events.
An old record whose files differ in size from its manifest opens without them, and `export` says so.

**Cost.** `fetch_record` downloads the outputs, also for `explain` and `plot`. The undocumented `save_stim_outputs` is gone.

**Tests.** `tests/analysis/test_record_files.py`.

**Attempts and limits.** A record that 0.5.0 mixed with files of exactly the right sizes cannot be recognized; it has to be
run again.
