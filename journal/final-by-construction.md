# Final states by construction, and revoking only what P5 needs

## Problem

Four rounds of timeouts had not kept P5, and its remedy was broad: a worker whose reports lagged by 525 ms lost every run, even one in a `delay` or without a grant. The join checked no deadline and ran
before the sweep, so an entry of any age could consume a pair. A read after a pause showed pairs as live that its own barrier had just expired, because their commit was not dated yet.

## What the log now determines

From protocol version 10 on:

| Rule | Where |
|---|---|
| Each join first expires the pairs whose lifetime ended a second before its entry, and rolls their runs back | `RunController._expire_pairs_at_limit` |
| A read repeats its barrier while it would show a pair as live that was overdue when the read arrived. This needs no new version | `LedgerService._read_pairs` |
| A run is late if it has an overdue pair and a worker that lags, or if neither its controller nor a majority of relays has accounted for its heralds | `_sweep_programs`, `ConfirmHeralds` |
| After two runs that end by a fault or a timeout without a result, the next waits 0.1 s, doubling to 1.6 s. A new placement or incarnation starts at once | `_fail_run` |

So the state of each pair is decided by its limit, whatever happens. `finalized_at` is still the time of the commit, and the sweep still runs early enough for an election and a commit.
A declared round trip above about 0.6 s makes the report timeout longer than the second. The hard limit then follows it, because no program could finish otherwise.

## Options

| Option | Verdict |
|---|---|
| Track which runs were granted, and spare the others | Not built. A new leader does not know what its predecessor sent. The relays' answer covers those runs too |
| Let the leader name the late workers in each `Sweep` | No. An entry without a sweep, such as a read barrier after a stall, would have no rule |
| Raise the controller's `complete_us` from the relays' answers | No. The leader uses that field to find a worker whose reports are lost, and to go on querying |
| Roll back every run with an overdue pair | Built first. A controller that stalled twice, for 200 and 180 ms, then cost 3 rollbacks where it had cost none: its pairs were of attempts whose aborts came late |
| Never roll back before an end reports the attempt | No. If both ends are on the lagging worker, the run would go on making pairs that can only expire |
| Back off by the number of recent rollbacks | No. A program on a lossy path that gains with each run would become up to nine times slower |
| A longer timeout for a new leader | No. Its 690 ms leave one commit of slack, which slow successors need. It queries the relays in its first tick instead |

A confirmation names the leader's term, because a query omits the heralds that its leader has only proposed.

## Results

In the simulator, with the reports of a controller or an executor lost for 1.1 s, a program in a `delay` had 2 rollbacks and now has none. A run whose grant was 1 s late had 1, and now none.
A run that fails at once was restarted 165 times in 5 s, and now 6 to 8 times.
With a random worker, relay or replica paused for 50 to 200 ms twice a second, two simulations had 4 rollbacks in 645,000 remote operations, all of them faults of workers.
With this change and the [synced copies](synced-herald-copies.md), 304 fault seeds had no violation. Of those, 252 had regions or purification.

## What no protocol can keep

P3 lets a final state be shown only once a majority has synced it. Let a pair be heralded at time 0, with the limit L.

1. **No timely majority.** Some replica must learn of the herald, and a majority must then store the decision. Delay every message between replicas, or every write, or every step of all but a minority, by more than L.
   No majority has the decision at L, although every replica runs and is connected. Deciding before the herald does not help: the pair would have to be discarded before its use is known, or consumed before it exists.
   A limit on load does not help either, because the slowdown can begin after the grant and has no bound.
2. **Successive elections.** A silent leader cannot be told from a slow one, so its followers wait for some time T before another may commit. Stop each leader just before it sends its entry, and resume the previous one.
   A majority runs at all times, and nothing commits for n times T. With a timeout of T above L, one election suffices. A shorter T only raises the n that is needed, and deposes leaders that stall.
   A protocol without a leader has the same executions, by the impossibility of consensus in bounded time with one faulty process and unknown delays.
3. **No record in reach.** While the controller and a majority of its relays are down or cut off, an execution with a herald and one without look alike to the shard. It discards the ID in time, and lists the pair afterwards.

In all three the log still determines the state: the first entry after L expires the pair. Only its `finalized_at` is late.

A saturated leader is not covered by this argument, because a lower load would keep its commits timely. That is [partly fixed](saturated-leaders.md).

## Stall detectors

I unified none. The shard's stall timeout finds a lost message, the leader's `StallGuard` excuses slow physics, and the catalog restarts a run whose pair lifetime makes that timeout too long.
The catalog's restart could go once the shard's timeout no longer grows with the lifetime, but version 9's entries still need it.
