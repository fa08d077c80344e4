# Primitives read their input late, and misread projectors

**Found by.** An independent model, testing the researchers' interfaces after the first fixes.

**Symptom.** A loop that extended a circuit between calls of `EstimatorV2.run` got a later step's value in 10 of 60 cases.
The observable `-Z`, a projector times Z, gave -0.353 instead of 0.048.

**Cause.** The job's thread read the caller's circuits, arrays and options after `run` had returned. The estimator measured
every letter other than I, X and Y as Z.

**Fix.** The job takes deep copies. Projectors are expanded to Paulis, up to 12 in a term.

**Cost.** One copy of each pub.

**Tests.** `test_primitives_keep_their_input_as_it_was_at_the_call` and `test_estimator_measures_projectors`.
