# An overloaded scheduler admitted a third of what it could, and a gateway refused nothing

Found by a model, with `benchmarks/catalog_load.py --workload small --slowdown 2.5`: one scheduler that sustains 280 programs/s completed 150 of 400, and 86 of 800.

[The design](../early-admissions.md#overload) has the causes, the options and their numbers.

The tests are `tests/catalog/test_scheduler_overload.py` and `test_compilers_stay_busy_under_the_overload_of_many_users_and_waits_recover`.
