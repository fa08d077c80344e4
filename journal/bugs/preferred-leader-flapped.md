# A preferred leader with slow reads caused an election every 3 s

Found by reading the handover's rules, and confirmed on real processes.

## How it showed

With 30 ms added to each read of one coordinator's `records.sqlite`, its shard had 36 leaders in about 70 s of submissions. Each change delayed requests by up to 0.8 s.

## Cause

Only a leader reads the database in its event loop. The replica therefore stalled and was deposed as a leader, looked healthy as a follower, and was handed the term again.

## Fix

The stable period that a handover to the preferred leader needs now doubles each time that the previous handover lasted under 400 election timeouts. That covers any fault that shows only while a replica leads.
The same run then had 10 leaders, the last ones 24 s apart.

The cost: after two such failures within a minute, a repaired replica gets its shard back later, and until then another coordinator leads two.

## Tests

`test_preferred_leader_that_stalls_only_while_it_leads_causes_few_elections`, which counts 32 handovers without the fix, and `test_preferred_leader_that_has_led_for_long_returns_without_a_backoff`, in `tests/consensus/test_slow_faults.py`.
