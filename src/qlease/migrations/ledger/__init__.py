"""Earlier formats of a shard's snapshot and log."""
