"""The path of a submission, from deduplication to replication."""
