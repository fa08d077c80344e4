# An outage of most relays failed every program

- Finder: a model that killed two of three relays for 140 s. All programs failed after 60 s, although killing those coordinators whole failed none.
- Cause: a controller without a majority of its relays counts as down. Executors need only one relay and stayed up, so the catalog blamed the devices, and kept counting their timeout.
- Fix: that timeout stands still while no controller that answers reaches a majority of its relays.
- Test: `tests/cluster/test_relay_outage.py`.
