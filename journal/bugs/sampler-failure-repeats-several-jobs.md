# A sampler's failure repeats more jobs than a deadline reserves

**Found by** a model that read the admission code, and reproduced with the real admission and sampler node in virtual time. Two admitted jobs of 1 s
beside three long ones ended up to 0.5 s late after one failure, and four up to 3.6 s. Without the failure, all had over 2 s left.

**Cause.** An earlier deadline preempts the running job, so one sampler can hold several that are nearly finished, and its failure loses them all.
`SamplingDeadlines` allowed for repeating only the largest.

**Fix.** Admission counts each of those jobs twice.

**Cost.** With several coordinators, deadlines that are due together, as in a batch, may have about half as much sampling.

**Test.** `test_deadlines_are_met_if_a_sampler_fails_with_several_unfinished_jobs`.
