# Four small faults of the gateway

Leads from independent models, which tested and read the gateway.

| Fault | Fix |
|---|---|
| `/readyz` stayed 200 without compilers, because it only recorded their first start | It asks the pool, which then replaces idle processes that have exited |
| A stopped digest process held large submissions without a limit | They get 503 after 30 s, and the process is replaced |
| The 417 for an unknown `Expect` was not JSON, because aiohttp raises it before any middleware | The connection converts it |
| A stalled header was dropped after 75 s, not the documented 60 | The timeout is 60 s, also for an idle connection |

Tests: `tests/gateway/test_resources.py`, for the first three.
