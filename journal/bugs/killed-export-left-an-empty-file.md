# A killed export leaves an empty file on a file system without hard links

Found by a model that made `link` fail and sent SIGKILL at a `rename`, with `strace`, while `save` wrote a record. **Partly fixed.**

**Symptom.** One file is empty, and repeating the export is refused with that file's path. Nothing is lost: remove the file and repeat. Ctrl-C and a full disk at the same call leave no such file.

**Cause.** Without hard links, an empty file reserves the name until the next system call replaces it.

**Fix.** Linux and Windows have a rename that refuses to replace a file, which needs no reservation. Only Linux was tested.

**Open.** On macOS, and on a file system that rejects `RENAME_NOREPLACE`, the empty file remains. It may also be a concurrent writer's or the user's, so a repetition must not replace it.

**Test.** `test_repetition_completes_the_files_after_a_kill_without_hard_links` in `tests/client/test_interrupted_output.py`, whose case without either call is an expected failure.
