# An interrupted export could not be repeated

Found by a model that tested results and exports.

**Symptom.** After Ctrl-C, an empty `counts.parquet` stayed, and every repetition exited with status 2.

**Cause.** Each name was created empty, and the staged file then renamed onto it. The interrupt came between the two.

**Fix.** A hard link does both in one step, so a kill leaves no empty file either. A file system without hard links keeps the two steps, and an interrupt removes the empty file.

**Test.** `tests/client/test_interrupted_output.py` raises `KeyboardInterrupt` at each line in turn, with and without hard links.
