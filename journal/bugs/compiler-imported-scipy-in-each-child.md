# Each compiler process imported SciPy during its first small program

Found by a model, which timed the phases of each submission on a local cluster. The first small program of every compiler process took 4 to 10 s on saturated cores.

Default executions need the scheduler's planner, which was imported on demand and takes 0.9 s of CPU time on a busy machine. Such a job outlasts its slice, so the pool forked another process, which did the same.

The fork server now imports the planner. That delays a gateway's start by as much, once, and its children share the pages. The test is `test_fork_server_imports_what_a_default_program_needs`.
