# A paused gateway created a program whose admission had lapsed

Found by an independent model, testing the core. A gateway paused for 5 s between the admission and the creation. The catalog gave the room to a second program, and a user with a quota of one then ran two.

The gateway never learned of the lapse. If the admission is older than the time after which it can lapse, it now asks again just before the creation. The catalog renews one that it still has, and otherwise decides anew.
That costs one more request for a submission that took over 3 s to admit and upload.

A later case: [a creation that is delayed after it was sent](delayed-creation-exceeded-quota.md).

The test is `test_admission_that_may_have_lapsed_is_decided_again` in `tests/gateway/test_batches.py`.
