"""Checks of the promises against stored data, traces and client records."""
