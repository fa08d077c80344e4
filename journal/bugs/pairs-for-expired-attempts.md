# A link that was behind generated pairs for attempts past their cutoff

Found by the test of a contended line, in which one seed consumed 93.7% of its pairs instead of 95%.

## Cause

With several workers, a swap waits for the real clock before it declares a cutoff, while the generator computes ahead. Only on routes that often time out did the swap ask the generator.
On the others, a link that had fallen behind served the expired attempts first. Each such pair was wasted, and took the next attempt past its cutoff too.

## Fix

Every swap asks the generator at its cutoff, so the request is withdrawn at its declared time.

| Pairs consumed, simulator | Before | After |
|---|---|---|
| Contended line, seed 0 | 93.7% | 97.7% |
| The same, mean of 120 seeds | 99.1% | 99.4% |
| Those of the 120 seeds below 95% | 4 | 1 (94.3%) |
| Overbooked line with `calendar-release`, 54 seeds | 97.5% | 97.9% |
| With `calendar` | 92.4% | 96.5% |

Test: `test_contended_line_consumes_95_percent_of_its_pairs` in `tests/devices/test_booking.py`. A run has 450 pairs, so one long generation can still cost 5% of them.
The test of the overbooked line required that releases save 40% of the waste of `calendar`. As that has halved, it requires 20%, and higher shares of both protocols.
The waste with and without releases was 3.3% and 7.4% in 0.5.0, and is 2.5% and 3.5%, so the bound on the first fell from 4.0% to 2.8%.

`greedy` gained most. As the control of `hold-and-wait` it completed 138 of 200 programs in 10 s and consumed 25% of its pairs; now it completes all and consumes 44%, and still starves six.
In `examples/scale_failures.py` it completed all of 32 programs, so that example now has 48.

Cost: two messages for each attempt that reaches its cutoff.
