"""The replicated record of leases, pairs and results.

A shard's `service` answers requests, and `state.machine` applies the log. A worker's report passes through:

    leader.leasing  receives it, and `leader.batching` logs it unchanged
    state.intake    accepts it once, by its sequence number
    state.attempts  matches its rows with those of the attempt's other participants
    state.frontier  commits the complete operations whose predecessors are committed
    state.history   appends their results and pairs to pages, which end in `stored`
"""
