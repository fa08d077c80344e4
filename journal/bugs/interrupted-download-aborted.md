# Ctrl-C during `fetch_results` aborted the interpreter

Found by a model that tested against outside sources, with a program of 322,000 results.

**Symptom.** The script died of SIGABRT at its exit, in 25 of 26 runs.

**Cause.** Daemon threads decoded two of the three ranges. At its exit, CPython ends such a thread when it takes the GIL, which unwinds pyarrow's C++ frames and aborts.

**Fix.** The threads only download bytes, and stop when the call ends. The calling thread decodes all ranges. Joining the threads instead would make Ctrl-C wait for a stalled gateway, and a second Ctrl-C would abort again.

**Cost.** The later ranges are decoded after the first, not beside it. On a loaded machine, 966,000 rows from three local gateways took 0.83, 0.88 and 1.06 s, against 0.82, 0.87 and 0.87 s.

**Test.** `test_interrupted_download_leaves_no_thread_in_pyarrow` in `tests/client/test_result_tables.py`.
