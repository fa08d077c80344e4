"""Repeatable experiments on the failures that appear at scale. Each has a control that shows its failure."""
