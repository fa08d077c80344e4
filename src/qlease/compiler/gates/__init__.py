"""Unitary gates: the standard library, modifiers, and synthesis into the operations of `Gate`."""
