# Programs with deadlines on one link caused continuous catalog elections

Found by two independent models, testing devices and the gateway.

With about 50 such programs, the catalog's term rose by over 100 within a minute. Admission made a deep copy of the load, and through it
of the whole testbed, for each earlier deadline, all in one step of the event loop.

`DeadlineSchedule` now analyzes all deadlines in a few array operations. On real processes, 110 such submissions caused no election, and another
user's one-gate program took at most 0.30 s.

A first version used a matrix of deadlines and resources, and an admission beside 400 deadlines on `large` took 82 ms. With one entry per used
resource it takes 18 ms, and 24 ms beside 800.

Test: `test_admission_does_little_work_for_each_earlier_deadline_on_its_link` in `tests/scheduler/test_deadline_guard.py`. It counts calls, not time.
