"""Turns a run's record into noise channels."""
