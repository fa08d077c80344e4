"""What a shard keeps in its record store, and how results and pairs are read from it."""
