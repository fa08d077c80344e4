# Admission accepted limits that purifying hops with few slots cannot reach

Found by a model, with a seeded search that runs the kernel at the tightest cutoff or the highest minimum that admission accepts: `python -m tests.purification.admission_limits FIRST END`.

**Symptom.** On an idle testbed with three slots, a program with one round never completed an operation, although admission expected one success in 27 attempts. It also missed its deadline.
Of 514 accepted routes, 58 took over four times the expected attempts, and most of those never succeeded.

**Cause.** Two hops need `2 * (rounds + 1)` slots of their common processor, or else they take turns. The model knew that only for two rounds on four slots. There it delayed both hops at a tie,
which cancels out, and ignored that a last pair also takes a slot from the other hop's first input.

**Fix.** The model follows the number of missing slots, and needs its fitted factor no longer. Of 2,486 accepted routes, 35 now take over four times the expected attempts, and the worst 24 times. Nearly all are at the limit itself,
where the estimate rests on three of 2,048 samples.

I first added the other hop's whole last pair to every wait on four slots. That lowered the highest minimum over five hops with two rounds from at least 0.955 to 0.944, so only the overlap counts.

**What remains.** With several consecutive turns on links that always succeed, a cutoff at the limit took up to 65 times the expected attempts. Such a program finishes, but can miss a deadline.

**Tests.** `tests/purification/test_admission_limits.py`.
