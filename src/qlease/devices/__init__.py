"""Simulated processors and link generators, and the relay between them."""
