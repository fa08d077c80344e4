"""Admission, placement and routing policies.

Nothing here does I/O: the catalog's leader supplies the time and the measurements. A program's `Demand` passes through
these packages:

    placement     has a `policy` choose its processors and routes
    performance   turns them into its `footprint`, the work on each link and processor; `load` sums the footprints
    admission     accepts or refuses it, by the cluster's `conditions`, the user's share and `deadlines`
    reservations  starts and suspends it in the cycle of `dispatch`, by the users' `shares`
"""
