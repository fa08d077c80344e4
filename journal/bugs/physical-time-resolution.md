# Open: `physical_time_s` is accurate only to about 2 microseconds

Found by an independent model, reading the ledger. Reports and stored pages date remote operations in whole microseconds.
At a `time_scale` of 0.001, a program of 15.7 microseconds shows 17, and at 0.0001 one of 1.6 shows 3. A local program was exact at both.

No fix was tried, because it needs nanoseconds in the rows of reports and pages.

Expected failure: `test_physical_time_of_a_few_microseconds_is_proportional_to_time_scale`.
