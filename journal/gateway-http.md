# Gateway: incomplete streams, unknown outcomes, tokens and the dashboard

These choices were reasoned and then tested; only the figures given were measured.

## A stream must never look complete
The status line is sent before a later page can fail. An error line in the body would be read as a result by plain NDJSON
tools, so the gateway aborts the connection without the final chunk. HTTP/1.0 has no chunks, so its streams are refused.
A stream without `follow` ends at the count acknowledged when it began; "until a page is empty" might never end on a
running program. On a real cluster 19,619 results (4.3 MB) took 118 ms, and 7,257 pairs 39 ms.

aiohttp has no write timeout, and logs a malformed header line verbatim, which could be `Authorization`. A small
subclass of its protocol covers both. Its automatic decompression is off, so a refused body is not inflated while it is
drained.

## 429 or 503
A refusal from `CreateProgram` may answer a retransmission whose first copy committed, so it is reported as 503. After a
refusal by admission, a keyed submission is looked up again: another gateway may have accepted that key, and with it
the last of the capacity.

## Token cache
Asking the catalog on every request fails during its elections, and a long cache delays revocation. An entry is trusted
for 1 s, refreshed in the background from 0.5 s, and kept for 30 s only while the catalog does not answer. Deriving a new
user's token from the idempotency key would have made that request repeatable, but would tie every token to the admin's.

## Slot occupancy was 0 at full load
The dashboard looked right on synthetic data. Under `qlease bench` at 38,000 remote operations/s it showed 0 of 768 slots:
workers count stored halves between events, and a one-hop half is measured at once. The page now adds each link's
generating share (herald rate over capacity) at both ends. A second look showed that stress minimization overlaps the
leaves of a hub, so a separation pass follows it.
