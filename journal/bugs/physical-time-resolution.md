# `physical_time_s` is accurate only to about 2 microseconds

Found by an independent model, reading the ledger. Reports and stored pages date remote operations in whole microseconds.
At a `time_scale` of 0.001, a program of 15.7 microseconds shows 17, and at 0.0001 one of 1.6 shows 3. A local program was exact at both.

It is the resolution of every public timestamp, and it is documented as that. The counts do not depend on it, because idle times are in nanoseconds.
A finer one would need nanoseconds in the rows of reports and pages.

Test of the bound: `test_physical_time_is_proportional_to_time_scale_within_its_resolution`.
