"""A shard's deterministic state machine. It imports nothing from `ledger.leader`."""
