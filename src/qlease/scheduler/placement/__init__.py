"""Chooses a program's processors and routes."""
