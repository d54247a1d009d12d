# A concurrent collector for the log, and a serial one for workers

**Problem.** No collection should stop an order for over 1 ms. At the peak a log node stopped for 2 to 3 ms every 6 s, and a worker for 2 to 6 ms every 3 s.
[Shenandoah had lost before](compiler-load.md#the-concurrent-collector-lost), when all nodes used it.

## The garbage

A log node made 12.5 MB/s and a worker 3.5. I expected TLS to lead, but it made a fifth of the log node's. The codec's streams and lambdas made a third, and the watch for hidden state half
of the worker's. Both now use loops. The rates were not measured again, and workers still collect every few seconds.

## Collectors

Commits `03109fcc` and `08055e27` have the variants. The reference load, with the largest states cut to 256 MB and 14 s of the peak, on family 26, **one run each**:

| | Shenandoah at the sites | Serial, with nurseries of 128 MB |
|---|---|---|
| Withheld by the host, s | 23 | 4 |
| A log node's pauses, ms | 0.08 to 0.27, and one of 0.95 | 2.4 to 2.9, and 15 to 54 while it starts |
| A worker's | None in the window | 4.9 to 8.8, and up to 60 while it loads |
| Busy cores: log lanes | 1.64 | 1.56 |
| Workers' lanes | **9.32** | 6.79 |
| Orders over 3.5 ms that met a collection | 0.06% | 0.15% |
| p50 / p99, ms | 2.89 / 4.53 | 2.78 / 3.67 |
| A log node's peak, MiB | 720 | 600 |

`DeliveryBenchmark`'s best passes on a crowded machine were 137 and 152 ns with Serial, 156 and 234 with Shenandoah, and 160 and 190 with ZGC. Now that a delivery is cheap, the barriers show.

## What failed

Six runs on family 25, two for each collector, came first. The host withheld 10 and 23 s from Serial, and 57 to 421 s from the others. Serial had a p99 of 27 and 17 ms, with 2 intents expired.
Shenandoah let 31,815 and 120 expire, and ZGC 8,554 and none. Both ran cycles without end. With Shenandoah that stopped once threads' allocation buffers were fixed at 64 KB, since a fresh buffer counts as garbage.
ZGC was not tried again: Java 17 maps its heap three times, so a log node showed 1.8 to 2.0 GB. Pauses of over 100 ms came with every collector, probably while a thread that had to stop waited for a core.

## Choice

Log nodes and the witness use Shenandoah, or Serial on a JDK without it. Workers keep Serial. They also keep a nursery of 16 MB, since a pause of 60 ms during a deployment would outlast a lease.
This very mix, and the witness's part in it, has not been timed.

**So workers miss the aim of 1 ms.** Meeting it would cost a seventh or more of every delivery, and a worker's pause delays only its own orders.
