"""Rewrites a circuit so that one pair serves many gates. `docs/options.md` describes the method.

`rewriting` removes `swaps`, groups the gates into `blocks`, and gets a `plan` from the planners that suit the circuit's
size: `greedy`, `hypergraph` and `search`. `emitter` writes each plan as a circuit.
"""
