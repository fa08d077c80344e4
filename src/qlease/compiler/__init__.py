"""Parsing, lowering and partitioning of circuits."""
