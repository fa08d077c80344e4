# A busy gateway kept the bodies of refused submissions

Found by an independent model, reviewing the code. Refused programs of 0.5 MB grew a gateway by 1.3 GiB in 94 s.

A frame that refers to a failed task or future forms a cycle with the error's traceback, which holds every caller's frame and so the body. A busy node rarely collects cycles.

The request client now drops its future, which covers errors that a caller ignores. The middleware drops the tracebacks of every error that it answers, whichever handler formed the cycle.

The first test passed without the fix, because a compilation in the same process enables the collector again.

Tests: those with `disabled_collector` in `tests/gateway/test_resources.py`.
