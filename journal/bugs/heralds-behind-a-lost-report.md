# A leader dropped heralds that it had received

Seeds 228 and 6002069 broke P5 after a change of the programs' encoding shifted the simulator's timing. Both have a network that loses 30% of a worker's messages.

| Seed | The leader received the herald's report at | An earlier report was missing until | The pair was live for |
|---|---|---|---|
| 228 | 1.88 s | 3.04 s | 2.6 s, of which an outage explains 1.2 |
| 6002069 | 1.19 s | after 2 s | 1.26 s |

A leader logs reports in order, and dropped one that came early. It then asked the relays for the same heralds. In the first seed their copies had been lost in a restart, and in the
second a query or its response was lost several times. My first idea was to query the late worker itself, which is one more lossy round trip.

The leader now stores the heralds of an early report as copies, and its next query reads them without a message.
