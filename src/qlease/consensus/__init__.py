"""Raft replication with durable logs, snapshots and restart recovery."""
