# Slots stayed lent to a link that was down

Found by an independent model that tested the devices. Two workers were partitioned while their links were busy. A program on a link within one of them then got no pair, and failed after 61 s.

## Causes and fixes

| A slot stayed with | Fix |
|---|---|
| A generator on the other worker, which only a restart made give it back | After 1 s without contact in both directions, the processor frees the link's borrowed slots and sends a recall. It refuses that link's halves until the receipt, and both then restart their accounts |
| A local generator, for queued requests of a stopped run. Only a birth removed those | Stopping a run removes them |
| An offer that the other worker never answered | The offer's timeout returns the slot |

Resetting the whole channel, as after a restart, would have lost messages of runs that need no rollback. With a recall, only a run whose half is refused rolls back.
My first version looked only at the frames that had arrived, and missed a one-way partition. A frame now states for how long its sender has heard nothing.

## Test

`tests/devices/test_cut_links.py`.
