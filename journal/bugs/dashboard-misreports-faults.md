# The dashboard misreported faults

**Found by.** An independent model, testing the dashboard in Chromium.

**Symptom.** Dead workers were not named. A catalog election was shown as a failed gateway for good. With three tabs, an
outage appeared as "no gateway answers". Pair totals fell to 0, a download from a paused gateway never ended, a deleted
program opened from the cache, the focus was lost, and 222,560 outcomes blocked the page every second.

**Cause.** `/statusz` listed only coordinators. The notice meant only that another gateway was in use. Polls that waited for
a leader took the browser's six connections. A new catalog leader has no counters for a shard that it cannot reach. Downloads
had no timeout, and the dialog was rebuilt at each poll.

**Fix.** `/statusz` probes workers and spares. The page keeps probing its own gateway, returns to it, and shows the notice
only while it is silent. Polls pause while their group has no leader. Totals are unknown without every shard's report. Every
request has a timeout between bytes, and a download has three attempts. The dialog is fetched at each opening and built once
for each response.

**Cost.** One probe of each worker, at most twice a second, while a page is open.

**Tests.** `tests/gateway/test_dashboard_faults.py`, and `test_dead_nodes_are_named`.
