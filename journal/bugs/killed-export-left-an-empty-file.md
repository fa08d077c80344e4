# A killed export leaves an empty file on a file system without hard links

Found by a model that made `link` fail and sent SIGKILL at a `rename`, with `strace`, while `save` wrote a record. **Open.**

**Symptom.** One file is empty, and repeating the export is refused with that file's path. Nothing is lost: remove the file and repeat. Ctrl-C and a full disk at the same call leave no such file.

**Cause.** Without hard links, an empty file reserves the name until the next system call replaces it.

**Why it is open.** An empty file may also be a concurrent writer's or the user's, so a repetition must not replace it. A rename that refuses to replace would close the gap, but Python has no call for it. That was not tried.

**Test.** `test_repetition_completes_the_files_after_a_kill_without_hard_links` in `tests/client/test_interrupted_output.py`, an expected failure.
