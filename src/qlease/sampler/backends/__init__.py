"""The simulation methods."""
