"""Starts, suspends and reserves resources for admitted programs."""
