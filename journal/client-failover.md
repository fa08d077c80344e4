# Failover in the client and the load generator

## Problem
A killed gateway resets its connections, but a paused one accepts them and never answers. From outside it looks like a
gateway whose compile queue is long, and resending a submission to a busy cluster adds a compilation.

## Python client
It is synchronous and has no background thread, so it uses timeouts: 3 s plus 1 s per 200 kB of body, doubled after each
timeout, and long polls of 2 s. Longest gap in a followed result stream, 3 coordinators, `small`, one trial each: 0.08 s when
its gateway was killed and 3.07 s when it was paused. All 400 results arrived once and in order.

A 429 after an attempt with unknown outcome is not reported as a refusal, because the paused gateway may still accept the
first attempt. It is retried, and ends as `UnavailableError`.

## Load generator
It probes each gateway's `/healthz` and never resends because an answer is slow.

**First version, wrong:** one probe that took over 0.75 s abandoned every request at that gateway, and probes shared the
requests' connection pool. In an `overload` run with TLS (240 programs/s in the burst, 32 cores shared with other load) it made
3,306 retries for 1,139 jobs and sent up to 2.9 s late. The probable cycle: a busy event loop or gateway fails a probe, the
abandoned requests need new handshakes, and those delay the next probe.

**Now:** probes have their own connections. One failure (0.5 s) only stops new requests; four in a row abandon those in
flight. That overloaded run has not been repeated with this version. Counter requests overlap, so a paused gateway costs
only its own samples.

The same run showed the cluster's counters going backwards, once to about zero, probably under a new catalog leader that had
not yet heard from every shard. The monitor skips such samples.

Cost against a stub server that holds each program for 3 s, 5 s of arrivals, one run each, load average 30 on 32 cores:

| Programs/s | Transport | CPU per job | Send delay, p99 |
|---|---|---|---|
| 50 | plain | 2.3 ms | 1.9 ms |
| 50 | TLS | 5.7 ms | 18 ms |
| 250 | plain | 1.4 ms | 16 ms |
| 250 | TLS | 4.3 ms | 640 ms |

Each unfinished program holds a connection, and handshakes were 3.0 of 7.5 CPU seconds in the profile of the last row. With
TLS, 250 programs/s is past what one generator process sends on time while the number of programs grows.

That profile also showed 1.4 s in `__repr__`: `asyncio.Runner` formats its main task, and so the whole recording with every
circuit, when it restores the SIGINT handler. `Recording` now has no generated `repr`.

## Start-up of the command
Importing NumPy starts an OpenBLAS thread per core: importing the command and the client took 2.2 s of CPU time, and 0.35 s
with one thread (three runs each, wall time about 0.4 s either way). `main` now sets the thread count.
