"""Requests and responses between nodes."""
