# Pauses failed jobs, and a stopped fork server held them

Found by an independent model, reviewing the code.

## How it showed

A host that paused for longer than a job's limit failed a valid compilation or sampling job. With a stopped fork server, programs stayed in sampling without a limit.

## Cause

Limits measured elapsed time. Waits for the fork server, and retries of a child's start, had no bound.

## Fix

A limit is counted in steps of 0.25 s, of which a late one counts at most 1 s. At each step, a child or server that another process has stopped is continued. A server that is awaited and not runnable for 30 s is killed;
time in the run queue is excluded, because imports on a saturated host are slow. After five failed starts a sampler exits, so its claims lapse, and a gateway without children answers 503.

A running job costs four reads of `/proc` each second.

## Tests

The last four of `tests/transport/test_pool.py`, and `test_pause_does_not_count_toward_a_jobs_time_limit` in `tests/sampler/test_service.py`.
