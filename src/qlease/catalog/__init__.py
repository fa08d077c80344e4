"""The replicated record of users, admissions and placements.

`state` is replicated and holds only decisions. Everything else belongs to one term's `leader`, which rebuilds it from
those records and from the shards. A submission passes through these modules:

    service               receives its admission request, unless the cluster has `regional` schedulers
    planning.scheduler    queues the request in `decisions`, which runs the scheduler in short `tasks`
    controllers.programs  commits the admission and the placement
    controllers.shards    sends the committed placement to the program's shard, until that shard's status shows it

The shards' statuses also feed `controllers.workers`, which finds the devices that are down, and `controllers.failover`,
which moves a dead worker to another node.
"""
