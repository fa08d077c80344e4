"""Measures the health of replicas, and chooses their leader from it. See journal/leader-choice.md."""
