# ST1: a flipped bit sent wrong orders, and ended the strategy

Found by the review before this round. One flipped bit in an emitter's state sent orders of 1,124 for 100. Their reports then contradicted both sound replicas for
good: no cancel left, and even `retire` never ended.

**Cause.** State was checked only at checkpoints and snapshots, long after a decision had left. A contradiction was a dead end.

**Fix.** Each word has a parity bit, which every read and write checks. A replica that meets a wrong one shows an empty outbox, saves nothing, and is rebuilt. If a wrong order
leaves all the same, the sound replicas book it from its report, pause and cancel, and `resume` ends that.

**Test.** `WrongStateTest`, `WrongOrderTest` and `MemoryTest.flippedBitIsKnownAtTheNextAccessOfItsWord`. Each has a test that fails with the check, or the booking, taken out.

**Rerun.** `flipped-bit-ends-the-strategy.sh` exits with 0, also with `STRICT=1`: no order of a wrong size was accepted.

**Cost.** 1.6% more memory, a second cache line for each access, and version 2 of the rules. `DeliveryBenchmark 8000000`, five runs in turn on a quiet 32-core AMD EPYC virtual machine:

| Commit | ns a delivery, median | Range |
|---|---|---|
| `a89045da`, before | 153 | 149 to 172 |
| `fcad8c0c`, with parity and the shared undo log | 209 | 192 to 224 |

`scenarios/open.toml` on the same kind of machine, three runs of each in turn, with every node on it. Every promise held, and none of about 192,000 intents a run expired.

| Commit | p50 from tick to order, ms | p99, ms |
|---|---|---|
| `a89045da` | 3.3, 3.6, 3.3 | 5.7, 8.3, 6.2 |
| `fcad8c0c` | 3.7, 4.5, 3.5 | 13.1, 11.2, 7.2 |

**Not covered.** Two flips in one word, or one in a register or on the heap, are found only at the next checkpoint. A second execution would catch those, and was not tried.
