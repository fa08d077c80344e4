"""Readers and converters of every stored format of an earlier release."""
