# Saving a record deleted the user's files

**Found by.** An independent model, testing the clients.

**Symptom.** `qlease run noisy_circuit.stim -o .` exited with 0 and removed its own input, and any `batch.json` or
`detection_events.npz` beside it.

**Cause.** To clear an earlier record, three places unlinked files by name without asking who had written them. Tables and
manifests overwrote by name too.

**Fix.** Records and exports go through `OutputDirectory`. It keeps the digest of each file that it writes, and replaces or
removes a file only if the digest still matches, or if the manifest of an earlier release's record accounts for it. Any other
collision is refused, by `run` and `rerun` before the program starts. Files are written to a staging directory first, so a
full disk leaves the earlier record intact.

**Cost.** One more file, `.qlease-files.json` (version 1), and one hash of each file. A CSV or JSON export of 0.5.0 has
neither index nor manifest, so exporting over it is refused until it is moved. Manifests stay at version 2.

**Tests.** `tests/analysis/test_record_files.py`.

**Attempts and limits.** Digests in the manifest were rejected, because CSV and JSON exports have no manifest and overwrote
files as well.
