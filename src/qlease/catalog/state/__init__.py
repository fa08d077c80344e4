"""The catalog's deterministic state machine. It imports nothing from the leader's code."""
