# A region's scheduler took a loaded testbed for an idle one

- Finder: a model of `service` on the kernels alone, in which pinned programs were slower with regional schedulers than their slots explained.
- Symptom: all routes of an edge shared most of their processors, and pinned programs took 20% longer.
- Cause: the scheduler averaged its prices over all links of the testbed, but knows the load of only its own. With 11 regions, the mean was about a tenth of the true one, and routes through other regions looked free.
- Fix: means are over its own links, and a link of another region has at least that load.
- Test: the spread of routes in `tests/scheduler/test_placement.py`.
