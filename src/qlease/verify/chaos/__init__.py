"""Fault injection on real processes."""
