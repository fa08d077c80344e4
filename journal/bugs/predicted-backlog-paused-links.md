# One slow turn of an executor paused its region's links

- Finder: a model that read the code behind the pauses on 400 hosts.
- Symptom: stalls of 13 to 100 ms paused the links for up to 271 ms in all, although the executor kept up.
- Cause: the controller predicted the backlog from the cost of a row in the last 25 ms, and never checked the prediction.
- Fix: [credits](../executor-overload.md#credits).
- Test: `test_short_stalls_within_turns_pause_no_link` in `tests/devices/test_credits.py`.
