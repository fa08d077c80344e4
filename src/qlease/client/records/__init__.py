"""Saved records and exported tables."""
