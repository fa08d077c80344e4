# An upgrade undid revocations, demotions, quotas and drains

Found by an independent model, testing the operator's tools.

**How it showed.** After an upgrade from 0.1.0-0.3.0, a revoked token worked again, the current one got 401, a demoted admin was an admin, and a returned
processor was drained. Nothing was logged.

**Cause.** Each logged change carries the change count that its gateway saw, and is dropped if its subject has changed since. 0.4.0 counted a user update once
per field instead of once, also when it replayed older logs. Its count ran ahead of the logged ones, so second changes looked like delayed copies. Only the log
after a replica's snapshot is replayed, so replicas could also end with different tokens.

**Fix.** `catalog/format2.py` replays each command by the rules of the format that logged it; format 1 is recognized by having no caller. New commands have a new tag.

Repairing clusters that were already upgraded took three more steps:

- Their later commands were authorized against the wrong state. Judging them by the repaired one would lose, for example, every user created with a token that
  had come back. A gateway had checked each of them, so they are refused only if a later command had withdrawn the token or role. Their counts no longer
  reveal retransmissions, so those are recognized by digest.
- A snapshot by 0.4.0 or 0.5.0 has the wrong state built in. A log segment is deleted only once it has reached 16 MiB, so a replica that still has its first
  one replays that instead.
- The first leader commits one state for all replicas: a repaired one if any replica has it, and otherwise the tokens and admin roles on which they agree.

If every replica has such a snapshot and none has its first segment, a change that all of them dropped is gone. Admins must check their users then.

**Rejected.** Raising the count to that of each later command, so that retransmissions show again: after a failover between replicas with different counts, it would
drop a revocation that the leader had applied.

**Cost.** Catalog format 3. The first election after an upgrade takes one more commit, or 5 s if no replica has a repaired state and one is down.

**Tests.** `tests/catalog/test_earlier_formats.py`, and `tests/upgrade/`, where every earlier release and two chains of them wrote a random history. The
generator itself hit the bug: 0.4.0 brought back a drain, and the history's pinned programs were refused for ever.
