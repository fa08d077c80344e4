"""The replicated record of leases, pairs and results."""
