"""Runs the scheduler in short steps, on the leader or on its followers."""
