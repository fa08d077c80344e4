# A neighbor's restart gave a processor an extra slot

Found by an independent model that tested the devices. After a worker with two generators of one processor restarted, the audit showed that processor above its slots.

## Cause

Links were reset one at a time. A slot that the first reset freed went to the second link's stale demand, and the second reset counted it as free again.
With offers, that early credit also left the two workers with different credit counts, so they could pair an offer with different credits.

## Fix

`SlotPool.reset_links` resets every account before it lends a slot.

I also suspected credits that a restarted worker queues before its first contact with a generator. No port needs a credit before that contact, and a test of the case passes without any change.

## Tests

`tests/devices/test_restart_credits.py` compares both workers' accounts after restarts. `tests/devices/test_slots.py` has the exact sequence.
