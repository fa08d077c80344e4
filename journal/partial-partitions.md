# Cuts between live nodes

The fault model says that any partition costs only rollbacks. Tests with packet filters showed two exceptions: [between workers](bugs/cut-between-live-workers.md), and
[between a gateway and a scheduler](bugs/gateway-and-standby-cut-from-scheduler.md). Only the chosen options were built, so the others have no numbers.

## Between workers

| Option | Verdict |
|---|---|
| Forward the frames through a relay | It needs no spare and no rollback. But it needs a new message, and puts a region's whole schedule on a coordinator. |
| Move an end only to a node that reaches all of its neighbors | It stalls when a region reaches only the coordinators: each single move loses a path. |
| A child follows its parent, and a parent moves only to a node that keeps all of its paths | Chosen. A child's move breaks only paths further from the root, so the moves end. |

A parent goes first if it has lost several neighbors and more than half, because one move then replaces many. After 12 s without success it is the other end's turn.
Every such move needs a probe that the adopter answers and the present node does not, so a late keepalive alone moves nothing.
A first version added a cut's ticks to those of a worker's other disconnections. A short isolation then moved the worker for a whole minute, which the test with random outages caught.
On real processes, a program that needs the cut path completed 13 s after the cut. Before, it failed after about 63 s.

## Between a gateway and a scheduler

| Option | Verdict |
|---|---|
| The active node steps down | The gateway at the other end of the cut is then blocked. |
| A standby on every coordinator | It changes the nodes of existing clusters, and costs a process for each region and added coordinator. |
| A catalog replica as the second proxy | Chosen. Every coordinator has one, and it already forwards for its own leader. |
