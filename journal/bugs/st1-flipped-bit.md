# ST1: a flipped bit sent wrong orders, and ended the strategy

Found by a review. One flipped bit in an emitter's state sent orders of 1,124 for 100. Their reports then contradicted both sound replicas for
good: no cancel left, and even `retire` never ended.

**Cause.** State was checked only at checkpoints and snapshots, long after a decision had left. A contradiction was a dead end.

**Fix.** Three checks stand between the state and the venue.

| Check | Sees |
|---|---|
| A 64-bit sum for each line of 64 bytes, verified at every access, or [for a small array](../cheap-deliveries.md) before anything leaves | Any change to one word. Changes to several could cancel, by rare chance. |
| A callback that saves an intent is undone and run again | A flip in a register or on the heap that strikes one run, as in the order being built |
| A checksum from a second read of the outbox, verified by the venue | An order that changes on its way |

A replica that fails either of the first two shows an empty outbox, saves nothing, and is rebuilt. If a wrong order leaves all the same, the sound replicas book it from its report,
pause and cancel, and `resume` ends that.

A parity bit for each word came first, and missed any even number of flips. Code with hidden state can fail the second run in every rebuild, so a second failure no further on
turns that check off for the jar, with an alarm.

**Not covered.** A check inside one process cannot see what is wrong in both runs, or what was wrong before it was summed:

- a flip that stays on the heap: a strategy's field, a queued tick, a cached price, compiled code;
- a flip in a callback that makes no order, or in the booking of a report, whose result is then stored with a right sum;
- a flip in the emitter's choice to send or cancel, or in a cancel that the runtime makes itself;
- a processor that computes the same wrong result twice.

Only the twin can see these. To wait for its word would add a round trip to each order, and stop trading whenever it is down. They are found at the next checkpoint.

**Test.** `WrongStateTest`, `WrongOrderTest`, `MemoryTest` and `OrderTest`. The first has the lasting flip as a test that is expected to fail. Its test of two flips failed with parity. Those of the second run and of the seal fail with either taken out.

**Rerun.** `flipped-bit-ends-the-strategy.sh` exits with 0 under `STRICT=1`: no order of a wrong size was accepted.

**Cost.** An eighth more memory, so placement fills 72% of a worker where it filled 80%. A second cache line for each access, twice the time for a callback that makes an order,
8 bytes an order, and version 2 of the rules.

`DeliveryBenchmark 8000000`, five runs in turn on a 32-core AMD EPYC virtual machine under a load of about 70. It leaves out the second run.

| Build | ns a delivery, median | Range |
|---|---|---|
| `e6a6b61d`, with parity | 279 | 218 to 311 |
| `57d6213e`, with sums | 350 | 276 to 448 |

`scenarios/open.toml`, three runs of each in turn on a separate 32-core virtual machine. Its host withheld 170 to 650 CPU seconds a run, so **the result is inconclusive**.
Of the later build's runs, only the least disturbed had nothing expired. That build has other changes too.

| Commit | p50 from tick to order, ms | p99, ms | CPU seconds |
|---|---|---|---|
| `e6a6b61d` | 29.0, 13.8, 5.2 | never sent, 284, 84 | 3,771, 3,797, 3,725 |
| `92e76d32` | 29.6, 5.8, 4.4 | never sent, never sent, 17 | 4,065, 3,985, 3,645 |

Parity's own cost was measured on a quiet machine of that kind:

| Commit | ns a delivery, median | Range |
|---|---|---|
| `a89045da`, before | 153 | 149 to 172 |
| `fcad8c0c`, with parity and the shared undo log | 209 | 192 to 224 |

`scenarios/open.toml` on the same kind of machine, three runs of each in turn, with every node on it. Every promise held, and none of about 192,000 intents a run expired.

| Commit | p50 from tick to order, ms | p99, ms |
|---|---|---|
| `a89045da` | 3.3, 3.6, 3.3 | 5.7, 8.3, 6.2 |
| `fcad8c0c` | 3.7, 4.5, 3.5 | 13.1, 11.2, 7.2 |
