"""The record store: large, cold replicated data in SQLite."""
