"""The performance model: what a placed program needs from each resource, and how long it takes."""
