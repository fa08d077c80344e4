# A credit for one-hop requests blocked a swap until its cutoff

Found by an independent model, testing deadlines on unusual testbeds.

On a tree of five processors with two communication qubits and a pair lifetime of 2 s, five programs that need 1 to 3.5 s took up to 58 s, without a fault.
With `unavailable_timeout_s=10`, one failed. Heralds came in short bursts, one lifetime apart. With a lifetime of 40 ms, the same waits are only a slowdown.

## Cause

A processor that shares its slots could lend all of them to one link with one-hop requests. A booked pair of that link then filled one slot at each end.
The other credit stayed at the generator, and waited for the neighbor's slot. That slot held the half until the swap, and the swap's second link needed the credit's slot.
Only the cutoff broke the cycle. Slot claims did not prevent it, because they count only other claims.

## Test

`tests/devices/test_blocked_credits.py`.
