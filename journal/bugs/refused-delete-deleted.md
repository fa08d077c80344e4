# A deletion that was refused deleted the program

Found by an independent model, testing the gateway. Another, testing the client, found the reverse: a deletion that succeeded was reported as 404.

**How it showed.** With the shard's responses delayed by 1.6 s, `DELETE` of a running program returned 409, and its results were gone afterwards.

**Cause.** The gateway retransmits a request and takes the first response. The shard decided each copy anew, and a later one found the program finished.

**Fix.** The gateway refuses from a linearizable read, and sends the deletion only for a finished program. A final state never changes, so all copies have one
effect, and a 404 to one of them means success. Cancellation had the same mistake with a program that did not exist yet, and has the same fix. Storing outcomes, as the
catalog does, would have needed a table that any user can fill, on every shard.

The client retries too. After an attempt with an unknown outcome it takes a 404 to a deletion as success, and reports a 409, 401 or 403 as an unknown outcome.

The other requests to a shard were checked: placements, retention and revocations carry versions, counts and failures apply only to an unfinished program, and an upload
names its position.

**Cost.** One more read barrier for each deletion and cancellation.

**Tests.** `tests/gateway/test_definite_answers.py`, `tests/client/test_lost_responses.py`.
