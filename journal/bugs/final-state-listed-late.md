# Heralded pairs were listed late, under an earlier `finalized_at`, or never (partly open)

Known from [a promise check](../promise-check.md), and repeated by an independent model that checked clients' histories.

**How it showed.** The last pairs of a killed worker were never listed. After a pause of 1.8 s they appeared 1.79 s after their expiry, with a `finalized_at` 0.43 s after it.

**Cause.** Only the worker knew its unreported heralds. A late one got the time of its run's revocation, and the audit excused every unlisted herald of a dead process.

**Fix.** A worker numbers its heralds, and each turn sends them to relays on a majority of the coordinators. A leader fetches those of a worker that lags or leaves a revoked run open, and the shard lists each
number once. A turn that was paused after a herald is discarded, as in a crash. `finalized_at` is the commit of the line itself.

The true times showed two more causes. A slow leader listed the heralds in its backlog late; fetched heralds now overtake it, and at most eight full entries precede them.
A generator listed an offered pair only when its credit arrived; it now does so at the offer's timeout.

An offer's remote end can compute and use a pair of which its generator never learns. The generator now reserves the herald's number in the offer, and the end sends the copy.
Seed 5000548 showed a leader that reached no relay. Overdue copies now also go to the shard's followers, which take turns to forward the leader's queries.
In seeds 5002369 and 5002872 the relays had restarted and the leader reached no worker. A silent worker is now queried too, and answers with its own copies and with the heralds that it has received.

**Failed attempts.** Fetched heralds as reports were joined twice, and a slow leader rolled programs back. Fetching a backlog's heralds only after the revocation was up to 0.2 s late.

**Cost.** Two or three more frames in each turn with a herald, and 5 s of heralds in the relays' memory. The CPU time was not measured.

**What stayed open.** [Copies before heralds](../herald-copies.md) later closed most of it. A pair was listed late or never if its worker was cut off, every copy was lost, or the worker stopped between a turn's last clock reading and its write.
No protocol lists exactly the heralded pairs there. Take two executions that are equal until a worker's messages stop arriving, after which its link's next random attempt succeeds in
one and fails in the other. The coordinators receive the same messages, so they list the same pairs, and one list is wrong. They can only finalize a superset, as the revocation does for every reserved ID.
A smaller superset is possible, and was not built: draw each birth ahead and hold it until a majority has acknowledged it. That lists pairs that were never born, and puts a round trip before every birth.

**Tests.** `tests/verify/test_herald_copies.py`; `tests/ledger/test_slow_leader.py`.
