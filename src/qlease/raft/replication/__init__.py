"""How a leader's entries, deltas, snapshots and records reach its followers."""
