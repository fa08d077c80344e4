# Connections that do not grow with the cluster

## Problem

A program's ID is a hash of its user and idempotency key, and its shard follows from the ID. Placement chose the least loaded
neighborhood of the whole testbed. At 320 processors and 88 shards a worker therefore met a new shard about twice a second, and
came to hold a connection to every shard's leader and likely successor. The handshakes stalled one-core hosts, most of all
after a failover.

## Options

| Option | Verdict |
|---|---|
| The shard follows from the placement | Not built. A lookup by ID or key would need a replicated directory of every stored program, and a program that is placed again would have to change its shard |
| Close the least recently used connection beyond a limit | Not built. It trades memory for handshakes, and the handshakes are the cost: an open connection's TLS state takes 22 kB at each end and no CPU time. The idle timeout already closes what is unused |
| TLS session resumption | Measured below, and not kept |
| The placement follows from the shard | Chosen. No ID, key or stored format changes |

## Homes

The processors are bisected along their longest axis, in proportion to the shards, until each shard has one *home*. The search
region's center is the processor with the least neighborhood load plus `HOME_HOP_LOAD` for each hop from the home. Regions have 40
processors and a home has 4, so about 11 regions overlap at each processor, and load spreads between them.

I tuned this in a fluid model: the real placement code with 667 running `adjacent` programs on `large` and 88 shards, where programs advance
at the rates of the queueing model. Each row is one run of 60 s, about 10,000 programs. The model's goodput is too high, so compare it only within a table.

| Load per hop | Shards per home | Goodput | Shards per worker, mean and most | Workers per shard | New pairs of them per worker and second, in the second half |
|---|---|---|---|---|---|
| No homes, two seeds | | 227,679; 227,555 | 78, 86 | 284 | 0.62; 0.59 |
| 0.02 | 4 | 229,234 | 29, 38 | 106 | 0.17 |
| 0.05 | 4 | 229,239 | 21, 29 | 75 | 0.085 |
| 0.2 | 4 | 229,179 | 17, 27 | 60 | 0.051 |
| 10 | 8 | 229,254 | 21, 32 | 76 | 0.068 |
| 0.05 | 1 | 229,280 | 19, 26 | 70 | 0.081 |
| 0.2 | 1 | 228,896 | 13, 18 | 49 | 0.030 |
| 10 | 1 | 229,039 | 13, 18 | 48 | 0.026 |

I expected to pay for locality with balance, and shared homes to even out the arrivals. Neither showed, so each shard has its own home, and a
hop counts as 0.1. Goodput even rose. My guess is that the least loaded neighborhood attracted several programs in a row, whose regions
then overlapped completely. Runs of 35 s, one each unless noted:

| Case | Goodput without homes | With | Shards per worker without | With |
|---|---|---|---|---|
| `weak-links` | 204,964 | 206,547 | 61 | 14 |
| `random` | 152,877 | 160,041 | 55 | 25 |
| `hub-heavy`, two seeds | 74,967; 75,399 | **72,392; 73,918** | 39 | 35 |
| `all-pairs` | 125,334 | 132,795 | 36 | 11 |
| `mixed` | 121,167 | 127,482 | 55 | 34 |
| 224 running programs | 103,989 | 107,515 | 38 | 11 |
| 9 shards | 227,050 | 228,453 | 9 | 3 |

With 640 and 1,280 processors and shards in proportion, a worker had 15 and 16 shards after 60 s, and a shard 54 and 58 workers.

On `hub-heavy` nearly every region contains the same hubs, so homes save little and cost 2 to 3%. `mixed` has pinned programs, whose
routes cross the testbed wherever their shard's home is.

The real nodes agreed. In the simulator, with the planner's layout for 992 one-core hosts but one coordinator, and 667 programs of 1,000 to
6,000 operations, seconds 2 to 6 gave 158,360 to 163,363 remote operations each without homes, and 162,907 to 165,808 with them.

docs/scaling.md has the simulator's counts of connections. Its programs are short, because a run with ordinary ones would take hours. My first two
versions of that benchmark overloaded the testbed by mistake: the catalog polls slowly, and so kept finished programs in its table, probably until their data qubits
ran out. Programs then left their homes, and a worker had 115 connections at 160 processors in one version, and 94 at 320 in the other. The second gave 43 at 160, against 101
without homes, after 6,000 programs.

## The cost of a handshake

Thread CPU time of 500 handshakes in memory, with OpenSSL 3.0.19 on a busy machine:

| Key exchange | Dialer, ms | Acceptor, ms |
|---|---|---|
| The system's default | 4.3 | 3.4 |
| The same, resumed | 3.7 | 3.6 |
| P-256 (chosen) | 1.1 to 1.2 | 0.5 |
| P-256, resumed | 0.6 to 0.7 | 0.6 to 0.7 |

Resumption gained nearly nothing, which was the clue: TLS 1.3 still exchanges keys then. The system's OpenSSL configuration put P-384
first, for which that version has only generic arithmetic. The certificates are P-256, so the larger curve added no strength to
the authentication. Nodes now name the curve themselves; the gateways' HTTPS keeps the system's preference. With OpenSSL's own default, X25519, there was
nothing to gain. Resumption would now save a fifth in all, and nothing at the acceptor, which is the new leader that must not stall.

## What still grows

- Gateways and the catalog's leader talk to every shard's leader.
- Pinned programs ignore homes. Their connections are bounded only by the programs that a worker starts within the idle timeout.
- A testbed of up to 128 processors is searched whole, so its workers meet all of its shards, about 35 at most.
