# A failed relay delayed the move of a worker with packet loss

Found by an independent model, testing the fix for [low packet loss](low-packet-loss-undetected.md).

**Symptom.** A relay stopped, and a second later a worker began to lose 20% of its packets. It moved after 22.5 s instead of about 7 s.

**Cause.** The loss count is that of the best path. The failed relay had one loss, and stayed the best path until that left the window, which had grown from 5 to 20 s.

**Fix.** A relay that has been overdue for 5 s is no path. On real processes the worker moved after 7.8 s.

**Limit.** A relay that has just returned is the best path until it has lost three pings too.

**Test.** `tests/devices/test_relay_loss.py`.
