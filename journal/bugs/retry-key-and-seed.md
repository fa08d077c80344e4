# The key in an error gave 409, and a keyed submission had no seed

**Found by.** An independent model, testing the clients.

**Symptom.** Repeating a submission with the key from its `UnavailableError` was a conflict. With the caller's own key the
record had no seed, so an ideal rerun gave other counts.

**Cause.** The client added a random seed only to a key that it generated, so no later call could send the same body. After a
timeout, the message named no key.

**Fix.** The seed is derived from the key, and for a caller's own key also from the user's name: the first version gave two users
with the key `run-1` the same shots, as an independent model noticed. A generated key has the prefix `qlease-`, since an MD5 digest was once taken for one. Every such error names the key, also in `idempotency_key`. After a conflict the
client tries once without the seed, which finds the programs of earlier clients and of plain HTTP.

**Cost.** A real conflict takes two requests. A submission with the caller's own key and no seed first reads the user's name.

**Tests.** The key tests in `tests/client/test_interruptions.py`.
