# A refusal stated shots that were refused too

- Finder: an independent model, following the advice of refusals.
- Symptom: "request at most 58,812 shots", and then "request at most 847 shots".
- Cause: the limit on default executions was reported before the sampler's limits were checked.
- Fix: the sampler first plans the stated shots, and its refusal goes first. That keeps the cost of those shots' executions, so its number fits, but a somewhat larger one may too.
- Cost: none.
- Test: `test_refusal_states_shots_that_fit_the_sampler_too`.
