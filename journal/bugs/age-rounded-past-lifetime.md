# The ledger rejected an age that the devices had accepted

Found by seed 159 of the random lone programs, which rolled back without a fault.

Reports round a pair's age up to whole microseconds, and the ledger rounds the lifetime down. With a lifetime of 51.05 us, devices used a pair at 51.02 us and reported 52.
The ledger left the attempt open until its timeout, and rolled the program back. Any lifetime with a fraction of a microsecond could do that, in proportion to how short it is.

Devices now use only the lifetime's whole microseconds. The ledger is unchanged, so old logs replay as before.

Test: the last two in `tests/devices/test_slot_claims.py`. Cost: under 1 us of the lifetime.
