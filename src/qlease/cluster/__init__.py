"""Cluster files, node entry points and process supervision."""
