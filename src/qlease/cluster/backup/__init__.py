"""Backup, restore and forced recovery."""
