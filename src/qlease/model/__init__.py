"""Data types and formulas that every role shares."""
