"""The leader's loops that bring shards and workers to the committed state."""
