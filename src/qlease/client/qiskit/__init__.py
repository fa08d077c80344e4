"""The Qiskit backend, primitives and circuit export."""
