"""Workloads, their bounds and the load generator."""
