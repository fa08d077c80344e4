"""The volatile state of a shard's leader, which each term rebuilds."""
