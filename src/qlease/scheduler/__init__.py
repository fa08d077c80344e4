"""Admission, placement and routing policies."""
