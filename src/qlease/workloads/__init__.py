"""Seeded workloads and their bounds."""
