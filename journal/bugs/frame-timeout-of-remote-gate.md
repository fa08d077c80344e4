# A remote gate that waited for its other end was rolled back for ever

Found by a seeded search over testbeds and program mixes in the simulator (`tests/devices/test_random_mixes.py`), as rollbacks without a fault in 10 of 1,000 seeds.

`delay[1s] q[1]; cx q[2], q[1]; if (m) cx q[0], q[1];` on three processors never finished with default settings. With `corrections=local` any remote gate could do the same.

## Cause

A processor took a value of the Pauli frame for lost 250 ms and a lifetime after its operation was ready. The value of a remote gate covers both qubits, so it also needs
the bits of the other end's earlier gates. An end that was ready that much sooner rolled the run back, and the next epoch started the other end's delay again.

## Fix

That timeout applies only to local operations. The shard's stall timeout detects the loss of a remote gate's value, as it does that of a measured bit for another processor.

Test: `tests/devices/test_frame_timeout.py`.
Cost: if both copies of such a value are lost and no other message is, the rollback comes after about 5 s instead of 0.3 s.
