"""One scheduler for each region, on nodes of their own. They keep nothing on disk; see journal/regional-scheduling.md.

node       stands by for its region, or runs its `planning.scheduler`
session    commits that scheduler's changes in batches through the catalog's leader, and receives the others'
reconciler passes a program that spans regions from one to the next
directory  the leader's side: assigns each region to a live node, and sums what the regions report
adoption   the leader's side: finds the programs that no region knows
"""
