# One point without counts aborted a sweep

- Finder: an independent model, testing `sweep --function`.
- Symptom: a point that was too large to sample ended the command without a table. A circuit with one binding got the same error.
- Cause: any completed trial without `counts` raised, and the counts of a program with bindings were ignored.
- Fix: such a point has its metrics and its `sampling_note`, and no values of functions. A single point's counts are used.
- Cost: none.
- Tests: `test_point_that_is_too_large_to_sample_lacks_only_the_values_of_functions` and `test_function_gets_the_counts_of_a_single_binding`.
