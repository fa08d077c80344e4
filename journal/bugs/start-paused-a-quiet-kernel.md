# A start paused every run for as long as the kernel had been quiet

- Finder: a model, whose new test of a deadline beside long delays failed by 0.9 s for no known reason.
- Symptom: on an otherwise idle cluster, `delay[4s]` that was submitted 5 s into another program's `delay[20s]` took 9 s, and the other one took 25 s. Release 0.7.0 does the same.
- Cause: a new run's first operations are tasks, which are due at the kernel's time. That is the time of the last event, and only a kernel without any event moved it forward.
  The next turn found a task 5 s in the past, and paused the testbed by that much. Any sparse events, such as those of a slow link, did so on a smaller scale.
- Fix: a controller skips the idle time before it loads or stops a run.
- Test: `tests/devices/test_idle_kernel.py`.
