# Results as an Arrow stream

## Problem

Two million result rows took 9.4 s and 1.7 GiB to reach pandas. Each row became a Python object and a JSON line on the
gateway, an object again on the client, JSON a second time for Arrow's reader, and then three NumPy arrays in pandas.
The stored pages are columns already. The target was 1 s.

## Design

`GET /v1/programs/{id}/results?format=arrow&columns=...` sends one record batch per page. It shares the page reads,
`start`, `follow`, the fair turns and the write timeouts with NDJSON. I chose a parameter over `Accept`, because a gateway
of an earlier release refuses an unknown parameter, where it would ignore the header and send lines.

- The numeric fields, the routes and the measured bits are computed once in `pages.py`, for both formats. Pair IDs and the
  short lists (`qubits`, `clbits`, `processors`) are written twice: lines need Python strings and shared tuples, and Arrow
  needs buffers. Tests compare the two formats, also on the stored replicas of every earlier format.
- A page of 4,098 rows with conditions and up to three hops takes 1.8 ms as Arrow, of which 0.6 are pair IDs and 0.3 the
  unpacking. As lines it takes 8.1 ms, and took 7.9 before the columns were shared, with the same bytes.
- The gateway loads pyarrow in a thread at the first such request, which then took 0.16 to 0.19 s in all. It builds arrays from
  buffers, so it never loads pandas.
- Earlier frames have a null `frame` where it is 0, because a line omits defaults. The stream keeps that.
- The client always requests `sequence`, checks it, and after an interruption resumes behind the last complete batch.

## Measurements

One host, two cores for the client and the whole cluster (3 coordinators, 1 worker, the embedded cluster's default shards and
fsync, `time_scale` 1). The host had a load average of 20 to 40, and the same run varied by a factor of two or more.
The large program has 1,999,608 rows, of which 20,280 are remote. Each run is a new client process with pandas already
imported, and the modes alternate. "NDJSON" is the earlier client code against the same cluster.

| Rows | Path | Seconds | Client's peak MiB |
|---|---|---|---|
| 986 | NDJSON | 0.157; 0.133; 0.141 | 140 |
| 986 | Arrow | 0.043; 0.060; 0.063 | 136 |
| 1,999,608 | NDJSON | 17.3; 17.9; 11.4 | 1,690 |
| 1,999,608 | Arrow, all 22 columns | 5.4; 7.2; 4.0 | 848 |
| 1,999,608 | Arrow, four numeric columns | 2.5; 2.3; 2.0 | 274 |

On a second cluster, all columns took 4.7, 4.6 and 6.5 s, and four took 1.1, 1.0 and 2.1 s.

Two changes by themselves:

- **Reading the next page while one is sent.** For four columns the shard and the gateway each spent 0.6 s of CPU, one after
  the other. The first runs with the overlap were slower than earlier runs without, and I nearly removed it. Ten alternating
  runs each in one client gave 0.45 to 1.64 s (median 0.98) with it, and 0.61 to 1.87 s (median 1.41) without. It costs
  one more packed page per open stream, and applies to NDJSON too.
- **One array per distinct short list.** `to_pandas` makes an array for every cell of a list column: 2.3 and 2.4 s, against
  1.6 and 1.8 s with sharing. Its arrays were read-only already, so sharing changes no value.

## Ranges, compression and pairs

One gateway and one client thread copied all 298 MB through Python several times. The client now parses the stream as it arrives, and
reads ranges (`end`) from up to three gateways at once. On 3 shared cores, all columns of two million rows took 1.74, 1.07 and 1.27 s, against
3.71, 1.85 and 1.90 s before.

zstd shrinks 291 MB to 29 for 0.66 s of the gateway's CPU time, and LZ4 to 64 for 0.55 s. The client therefore asks for zstd, but not on loopback.
Pairs are available as Arrow too.

## What is left

The target is narrowly missed for all columns. I did not try omitting columns that are all null, or `ArrowDtype` columns, which would change the frames.
A program with mostly remote operations was not measured at this size.

## Two more attempts

On 4 cores of a busy machine, two million rows took 0.83 to 1.36 s, and 1.8 s as the first read of a gateway. The stream takes 0.65 s, and the conversion the rest. Half of the client's time is first writes to 850 MiB.

| Attempt | Seconds | Verdict |
|---|---|---|
| Convert pieces of 65,536 rows into the final arrays while they arrive | 1.0 to 2.2, in 650 MiB | The threads contend for the interpreter |
| Convert the list columns in three threads | 0.83 to 1.22, against 0.91 to 1.11 | No gain, and more memory |

With 30% remote operations they took 1.6 and 3.0 s. The 600,000 arrays of pair IDs alone take 0.5 s.

At a load average of 45, five reads took 1.8 to 2.0 s: 1.2 to 1.5 for the stream, and 0.55 for the conversion. They cost 5 s of CPU time, of which the gateways took 2.6, the client 1.4 and the shard 0.95.
So 1 s needs five such cores.

## A segmentation fault

One was seen in `fetch_results`, without a traceback. It did not recur in 44 processes that each read three ranges in threads, with interrupted streams and a switch interval of 10 us, half of them from short-lived threads.
pyarrow 25.0.0 is [reported](https://github.com/apache/arrow/issues/50471) to crash if a thread that imported it exits. That pattern did not crash 27.0.0, which is the locked version. The cause is unknown.
