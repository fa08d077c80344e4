"""Framing, timers, authentication and requests between nodes."""
