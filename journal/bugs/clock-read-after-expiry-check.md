# A pause after the check of a pair's age let a processor measure it

- Finder: the simulator, with a pause between two clock readings. No release had this bug.
- Symptom: traces showed measurements of pairs that were 105 to 1,574 ms old, which breaks P2.
- Cause: the executor's window times the kernel. Its first clock reading lay between the check of the pairs' ages and their measurement, and did not update the time that the check had used.
- Fix: one reading precedes the check, dates the measurements, and starts the timing.
- Tests: `test_long_pause_between_two_clock_reads_never_uses_an_expired_pair`, and seed 2000009.
