# AR7: the exchange stopped when its archive was full or failed

It was a known issue, left by [NC5](nc5-exchange-archive-hangs.md). A hang raised no alert either.

**Cause.** Any failed job stops a node, and writing, reading, trimming and the CSV all used the archive.

**Fix.**

| What fails | What happens |
|---|---|
| A write or sync | The journal goes on with the data disk's copy, and tries again each second from the last entry that the archive confirmed |
| The same at a start | It starts with one copy |
| A read of old reports | The other copy is tried. Failing that, only that reader waits. |
| The search for an old order ID | The order counts as a duplicate, as it does once that day is deleted |
| Deleting a day, or writing the CSV | An alarm. The day goes at the next trim, and the CSV's caller is hung up on. |

Heartbeats say when the journal has one copy, and the status raises `ArchiveFull` for the exchange.

**Test.** `FailingArchiveTest`, and `ArchiveAwayScriptsTest.exchangeTradesOnWithAFullArchiveAndAnAlertSaysSo`. On real processes, with every write to the archive refused,
orders went on, also after a restart. Once the archive had caught up, the exchange started from it alone.
On a file system with no free block, it also outlasted a kill, a loss of its scratch space and a new trading day, and the export matched its record.

**Cost.** Losing the data disk meanwhile loses the entries since, and the lanes halt. A start still needs to read the archive, which holds the older journal.
