"""Circuits of Cirq and pytket, and a PennyLane device. Each module needs its library, which is an optional extra."""
