# A fractional power ignored an evolution's synthesis

Found by an independent model, testing the Qiskit export. An annotated square root of a two-step product formula gave P(00) = 0.443 instead of 0.186. No release had this fault.

**Cause.** The power was taken of the gate's matrix, which is the exact exponential.

**Fix.** The base is synthesized first. **Cost.** One more expansion of that base.

**Test.** `test_root_of_an_evolution_follows_its_synthesis_without_transpile` in `tests/client/test_qiskit_translation.py`.
