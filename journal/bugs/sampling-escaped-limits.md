# Programs that waited for sampling escaped the quota and the backlog

Found by an independent model, testing the scheduler.

A user with `max_active_programs = 2` had more programs running, and a new catalog leader admitted a second full backlog of sampling.
A program leaves the catalog's table and records when its operations end, and only the leader of that moment remembered it.

The quota now includes those programs, and a leader asks the shard for the demand of each that it does not know.
A client can see a program finish before the catalog does. A request at the quota therefore waits for one interval of the shards' statuses before it is decided,
which delays a refusal for `quota` by 30 ms with one shard.

Tests: the two about the quota in `tests/catalog/test_admissions.py`.
