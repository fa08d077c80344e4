# Release 0.8.0 at full size

## Questions

One machine cannot run 543 nodes at this load, its frames cost a tenth as much, and it has no round trip. So these need `service` on `xlarge` and 400 one-core hosts. Ten hosts first try the scripts.

1. Does `--scale 0.75` keep every promise through five power failures, and how soon do programs resume after each?
2. Why do the backbone's relays have no idle time [after its failure](saturated-leaders.md#on-400-hosts), and why do its programs need 3 s to resume?
3. Where does the time go without faults?
4. Does `--scale 1.04` last for five minutes, and does twice that load keep its goodput and the time limit of P5?
