# One request for a dashboard's refresh

300 dashboards sent 1,200 requests a second, and cost 27% of the programs on two cores ([before](listing-index.md)). The goal was 5%, which is 0.33 ms for each dashboard and second.
One request alone costs a gateway about that much.

| Option | Verdict |
|---|---|
| A stream or a long poll for each dashboard | The cheapest, but a browser has six connections to a gateway for all tabs |
| A WebSocket | No such limit, but it needs its own authentication and a proxy that upgrades |
| Polls at the same instant of each second | Shares every fetch, but stalls the gateway for all other requests |
| **One request, with an interval that the gateway sets** | The page falls back to its separate polls at any failure, so outages look as before |

- `/v1/dashboard` has the health, the summary and the listings. It omits the devices and the listings that the page has already.
- The interval is 1 s for up to 30 dashboards on a gateway, and at most 4 s. So the cost is bounded, and only a crowded gateway's pages are older.
- Beyond 30, the shared fetches last as long as that interval, and listings share one round a second. Otherwise each gateway would ping every node twice a second,
  and ask the catalog ten times.

## Result

In five pairs of phases with 32 clients on two cores, the rates without and with 300 dashboards were 100.5 and 98.7, 94.4 and 101.9, 102.1 and 111.6, 106.9 and 92.1, and 101.6 and 81.6 programs/s.
The means differ by 4%, which the noise exceeds. The gateways' CPU time is steadier: 0.056 cores more, against 0.31 before. The page then refreshed every 3.3 s, so a part of the gain is paid in freshness.
With 4 clients, three pairs differed by -42%, 13% and 23%, and a fourth by -16%.
