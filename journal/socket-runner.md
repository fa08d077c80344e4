# The socket runner

## Problem
Workers and relays wake several thousand times a second, so the cost of one wake-up bounds how many devices a core can
carry. All figures are from a shared 32-core virtual machine, over loopback.

## What a wake-up costs
Four processes each wake on a 300 us timer and send one 60-byte payload to each of the other three. Runs last 2 s and
alternate. The figure is CPU microseconds per tick in one process: one timer, three sends, three receives.

| Driver | Three runs | Wake-ups per tick |
|---|---|---|
| uvloop, timerfd (chosen) | 134, 133, 133 | 3.0 |
| Bare `epoll` loop, timerfd, no asyncio | 111, 140, 125 | 3.0 |
| Standard asyncio loop, timerfd | 167, 154, 168 | 3.8 |
| uvloop with TLS 1.3 | 226, 229, 211 | 2.7 to 2.9 |

With no sockets at all, a timer wake-up costs 43 us under uvloop and 48 us under bare `epoll` (one run each). With 20
payloads per peer in place of one, a tick costs 177 us and 175 us, so a payload costs under 1 us for both ends together.
Timers fired about 47 us late at the median and 106 to 230 us late at p99.

The guess was that a hand-written `epoll` loop would be much cheaper than uvloop. It is within the noise: the time goes to
the kernel's sleep and wake-up. So the runner stays on uvloop, which also supplies TLS and write buffers, and the only
lever is the number of wake-ups. Rearming the timerfd clears its expiry, so there is no `read` call, and an unchanged
deadline is not rearmed; neither was measured by itself.

## Coalescing wake-ups
If the node's next deadline is within one tick, the runner can block on the timerfd alone, so arriving payloads wake nobody.

| | Off | On |
|---|---|---|
| The benchmark above, us per tick | 146, 142, 144 | 92, 97, 93 |
| Real cluster, worker CPU us per remote operation | 330, 330, 336 | 285, 294, 300 |
| Real cluster, median turnaround over the critical path | 1.09, 1.08, 1.11 | 1.18, 1.07, 1.10 |

The real cluster ran adjacent traffic at about 21,700 operations/s with 5 coordinators, 5 shards, 12 workers, fsync on and
`time_scale` 1, while other work kept the load average near 33. The p99 added latency stayed in the 1.5 ms bucket.

The setting `coalesce_wakeups` selects it. It is off because a worker adds the declared link delay from the time that it
reads a frame, so coalescing lengthens every claim between workers, and its effect at link saturation was not measured. It
relies on uvloop writing at once and not at the end of the loop iteration, which was checked in 0.24, the minimum version.

## TLS
In the same real runs, TLS raised CPU per operation from 330-336 to 359-370 us in workers, from 252-260 to 269-275 us in
ledger replicas and from 75-77 to 89-92 us in relays: about 10% in all, against 65% in the microbenchmark. A per-frame
AEAD of our own might be cheaper, but that gain does not justify a custom record layer. Loopback stays plaintext after an
HMAC handshake.

## Noticing a healed partition
A socket filter dropped every packet at the receiver while the sender wrote every 10 ms. The figure is seconds from the
filter's removal to the first delivery, one run each.

| Outage, s | 0.5 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| Plain TCP | 0.35 | 0.46 | 1.12 | 2.61 | 5.27 |
| `TCP_USER_TIMEOUT` 1.2 s, connect timeout 0.7 s | 0.34 | 0.43 | 0.36 | 0.59 | 0.18 |

The receiver keeps the half-open connection until the idle timeout, but routes through the newest one. Application
heartbeats were not built: they would add wake-ups on every idle connection.

## Finding a new leader behind a long poll
A paused leader and a leader that holds a long poll look the same. Resending the request to other replicas would copy
large programs and claim sampling jobs twice. The client sends a small status probe instead: to the leader after 100 ms of
silence, then to every replica each 40 ms until one confirms that it leads. Calls move only on that confirmation, so two
followers that name each other cannot cause a redirect loop. A changed term resends the calls, because a reelected leader
has forgotten its waiters.

## A mistake
Dials first used `loop.getaddrinfo`. uvloop prints an exception when such a lookup outlives its loop, which short-lived
command-line clients would hit. Numeric addresses now skip the resolver, and names use the default executor.
