# A route's rate depended on the layout of workers

Found by an independent model that checked the devices. Simulated time for each operation, with 20 ms of generation and a lifetime of 10 ms:

| Hops | Textbook | One worker | Two workers | Three | One for each device |
|---|---|---|---|---|---|
| 2, before | 45 ms | 44 | 81 | 80 | 76 |
| 2, after | | 46 | 47 | 45 | 45 |
| 4, before | 238 ms | 277 | 532 | 639 | 607 |
| 4, after | | 245 | 243 | 248 | 249 |

The figures before are of one seed. Those after are means of six seeds with 300 operations each, with standard errors of 1 to 3%.

## Cause

The uncertainty between two clocks was subtracted from every window. Also, a swap waited for the real clock before it declared a cutoff, so each retry started late.

## Fix

Cutoffs and the ends' verdict use declared times alone. A pair is used only if its declared age is within the lifetime and its bits have really arrived before the lower bound on its expiry.
The use is dated no later than that bound, so an error of the bound needs a longer lead and no shorter window.

At its cutoff, a swap asks the generator of the missing pair, which answers as soon as its next birth lies beyond the cutoff. That costs two messages for such an attempt.
A dependent chain is still slower if its messages really take longer than its attempts are declared to.

## Test

`test_uncontended_route_matches_the_rate_of_swap_asap` in `tests/verify/test_physical_scale.py`.
