# The audit trail is written as the log commits

**Problem.** `explain` must answer in 2 s among 10,000,000 orders, a month later, from an archive alone. An ID holds its
cause's position, which finds the tick. It does not find the deployment in force, which may lie days earlier, or a fill,
which may lie hours later. At the reference load those orders stand among 100 GB of ticks. The CSV of outcomes that was
saved when a segment expired had no names, code or causes, and could only be scanned.

| Option | Why not |
|---|---|
| Scan on from the ID's position until the order ends | Unbounded for a resting order, or an ID that is no order |
| Index a segment when it is trimmed | The live log is two snapshot intervals long, an estimated 10 GB a lane at the peak, and would have to be scanned. Each segment would be read back from the disk that the log syncs to. |
| Pointers into the log | They die with the segment after 7 days |
| An index sorted on the heap | A log node pretenures large arrays, so a sort's scratch space would lead to full collections |

None of these was built or measured.

**Choice.** The lane's thread copies each record that is not a tick, lease or hash into a buffer, while the batch is in
its cache. A background thread turns that into volumes off the heap, with a chained hash index and a checksum on each page.
The causing ticks are picked out only when their segment expires, which reads it anyway. Where no sound volume covers a
range, the reader drafts one in memory from the log, so there is one path for queries, and a lost volume costs only time.
Trimming never waits for the trail. The figures are in [the manual](release-1-figures.md#the-audit-trail-figures). The cost to the
lane's thread has not been measured by itself.

**The log did not hold every intent.** A leg that was cancelled with the first of its group had no record, and only a
replay could list it. A record for each leg could be torn from the first by a change of leader, so the legs now follow the
first within its one record.

**Cancellations repeat a great deal.** Workers that were starved of CPU logged 9,426,688 cancellation records for about
1,180,000 intents. The export remembers two outboxes' worth of IDs for each strategy, and gave no row twice.

**Wrong guesses.**

- A save every 2 s seemed enough. A lab run stops sooner after its last order, and its archive lacked the last 94 of 36,085.
  Once the market has closed, the trail is now saved every 50 ms, and an export from files says where they end.
- `log verify` called a running node's log torn, since it grew between two reads.
- "Cancelled unsent" was first explained as "expired". A halt and a day's end cancel too, and the record does not say which.

**Price.** 134 bytes a report at each site, for good: an estimated 19 GB for 6.5 hours at the peak's 3,000 orders a second
with one fill each. Volumes are not compressed. An export with a time filter still opens each volume's first page.
