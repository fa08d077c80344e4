# An audit hung after SIGTERM to its process group

Found by a model while it tested release 0.7.0, which listed it as a known issue.

**Symptom.** The command did not exit until SIGKILL.

**Cause.** The children of `ProcessPoolExecutor` write results to one pipe, whose writing end the parent holds too. If the signal kills a child during a write, the parent's thread waits for the rest forever,
and `shutdown` joins that thread. This needs a command that turns SIGTERM into an interrupt, as `chaos` and `bench` do. `qlease audit` itself did not: in ten trials it never hung, but each time
that the signal reached it, it left its temporary directory and a warning about semaphores.

**Fix.** In `verify/parallel.py` each child has its own pipe, which ends with the child, and leaving the executor kills the children instead of waiting for their calls. `qlease audit` handles SIGTERM like Ctrl-C.
Ignoring SIGTERM in the children was rejected: the standard pool ends them with that signal once one has died.

**Cost.** None measured.

**Test.** `tests/verify/test_parallel.py` signals the group while a result is partly written.
