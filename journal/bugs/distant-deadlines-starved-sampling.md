# Distant deadlines starved their user's other programs

Found by an independent model, testing the samplers. While a user kept 12 programs with `deadline_s=86400` active, their two-qubit programs waited 30 s for sampling instead of 0.15 s. 0.5.0 did the same.

Within one user's turns, any job with a deadline went first, and the sampler claimed the next before the last had ended. Only an urgent job now goes first, which is all that admission relies on. The waits were then 0.06 to 0.2 s.

Test: `test_distant_deadlines_do_not_starve_a_short_job_of_their_user`.
