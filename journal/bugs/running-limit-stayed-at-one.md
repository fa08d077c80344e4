# A running limit of 1 never rose

Found by an independent model, testing clients. With more workers than cores on a small machine, the limit starts at 1, and an idle cluster then ran one program at a time for good.

The limit may exceed the running count by half, and 1.5 was truncated to 1. It may now always exceed that count by one program, which changes nothing from two programs on.

The test is `test_limit_that_starts_at_one_rises_on_idle_hosts` in `tests/scheduler/test_concurrency.py`.
