# A change command repeated a superseded request until its timeout

- Finder: an independent model, which ran three `cluster set` commands at once, and stopped the catalog just after a change had begun.
- Symptom: a command spun for its whole timeout, and then said that its change continues. It had either finished or never begun.
- Cause: one block suppressed the errors of the request and of the next read of the map. A superseded request thus skipped that read, and was superseded again.
- Fix: the map is read after every request, whatever its outcome. The other waiting loops send nothing.
- Test: `test_waiting_command_reads_the_map_again_after_its_request_is_superseded`.
