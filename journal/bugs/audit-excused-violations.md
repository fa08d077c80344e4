# The audit was clean despite violations

Found by independent models, testing the operator's tools and reviewing the code.

| How it showed | Cause | Fix |
|---|---|---|
| 1,721 late pairs became 0 after a power loss | An end without a log line was dated at the process's start | It is dated at the shard's last commit before the next start |
| One restart beside a stopped replica excused every later pair | An outage lasted until all replicas ran | It ends with the majority's return, if that majority then committed |
| A program was missing from two of three replicas | Only the newest replica's programs were listed, and a missing copy was skipped | Each replica must hold every program and deletion up to its position, and at equal positions every result |
| A damaged minority was only counted | Any error meant "unreadable" | Every replica is verified, and damage is a violation of P3 |
| An outage of 10 ms gave a pair another second | The limit restarted | The clock stops for the outage's duration, in the HTTP checker too |
| The simulator excused lossy networks, busy leaders and unanimous elections | Its monitor took them for outages | They count toward the limit |
| `chaos` excused the whole recovery from a restart | Its outage ended when every node served | It ends when a majority listens |
| The lone-program test passed on any refusal | It had no oracle | A pessimistic budget of its own must find no usable route |

I expected 30% message loss to need some allowance. With none, seeds 0 to 599, 50042 and 54976 were clean.
My first version clamped each whole outage to the last commit. That merged a real outage into a later power loss, and lost it.

What the logs cannot show remains: a shard that hangs just before a power loss is excused from its last commit on. `pairs_late_in_outages` counts every excused pair.

## Cost

The audit verifies each replica before it replays it, and decodes the newest one's programs once more for the commit times.

## Tests

`tests/verify/test_outages.py`, `test_replica_audit.py`, `test_only_the_duration_of_outages_extends_the_limit` and `test_refusal_of_a_usable_route_fails_the_check`.
