# The cluster said that programs were kept while a shard deleted them

Found twice, by independent models testing the gateway and the operator's tools.

**How it showed.** After two concurrent changes of the period, or one during a shard's outage, `qlease retention` reported none, and half of the new programs were deleted.

**Cause.** The gateway wrote the period to each shard separately, nothing reconciled them, and the status showed only the first shard's.

**Fix.** The catalog commits the period with a version, and its leader sends it to each shard until that reports the version. The catalog also stores the shortest period
since the last one that all shards confirmed, and reports that. Taking the minimum of the shards' last statuses would not do: an older, shorter period can still be
on its way to one. A change is acknowledged once all shards have confirmed it.

Shards that an earlier release left with different periods all get the longest, because a deletion cannot be undone.

`qlease retention 90` was also accepted, as 90 seconds. The unit is now required.

**Cost.** A change takes about three ticks of the catalog (250 ms each), instead of two commits. Ledger format 5.

**Tests.** `tests/catalog/test_retention.py`, `test_retention_is_acknowledged_only_once_every_shard_has_it`, `test_retention_period_without_a_unit_is_refused`.
