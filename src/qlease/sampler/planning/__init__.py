"""Chooses shots and methods at submission."""
