"""Measured bits from committed results."""
