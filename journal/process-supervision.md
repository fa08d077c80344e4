# Starting and stopping node processes

## Problem
An embedded cluster must run a Bell circuit in under 5 s in all, and one worker per device means 276 to 920 workers on
one machine. Importing a node's modules takes 0.13 s for the common part, 0.16 s for a worker, 0.44 s for a gateway and
0.56 s for a catalog.

## Fork first, exec on restart
The supervisor is single-threaded and forks the nodes. The first version shared only the common imports. The model's
request types pull in NumPy, so every worker then imported it again. Runs alternated, on a shared 32-core virtual machine
with a load average above 50.

| | Common imports shared | NumPy, ledger and worker modules shared too |
|---|---|---|
| Start of 321 nodes, s | 3.9, 2.4, 2.4 | 2.2, 1.9, 1.7 |
| CPU per worker until ready, ms | 131, 118, 121 | 22, 17, 18 |
| Proportional memory per idle worker, MiB | 15.4 | 7.9 |
| `qlease run` of a Bell circuit on 2 cores, s | 3.8, 3.1, 3.3 | 3.2, 2.7, 2.6 |

aiohttp and SciPy are not preloaded: their imports would run in series and every worker would inherit them. A restart
executes a new interpreter, so that a rolling restart loads upgraded code. The cost of forking is that first-generation
nodes show the supervisor's command line; `ps -o pid,comm` shows their names.

## Ports
A restarted node needs its old port, but while it is down any `connect` could take that port. Keeping the listening socket
in the supervisor would make a dead gateway accept connections and hang its clients. The supervisor holds a bound socket
that never listens, which reserves the port and still refuses connections.

## No leftover processes
Nodes and pool children set a parent-death signal of SIGKILL, which also ends stopped processes. The supervisor cannot use
it for its owner, because the signal follows the thread that spawned the child, and a library's caller may be a
short-lived thread. It polls its parent's ID four times a second. Nodes get their own process groups but share one
session, because the scheduler's autogrouping would make nice values ineffective between sessions.
