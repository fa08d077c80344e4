"""Authenticated, framed connections between nodes."""
