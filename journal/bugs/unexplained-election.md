# One election and one burst of rollbacks without a fault

Seen once each in earlier measurements: 100,000 executions of 20 operations caused an election in one of seven runs, and one benchmark run had 103 rollbacks. Both ran on a shared machine, the first at a load average of 30 to 70.

Not repeated. Three runs of 100,000 executions of 20 operations, one of them with a remote gate, had no election, rollback or logged stall. They used three coordinators and two workers on three cores.
Stalls of the host are the likely cause, for which see [oversubscribed elections](oversubscribed-elections.md), but that is not shown. The benchmark run was not repeated under such load.
