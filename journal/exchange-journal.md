# An exchange that does not forget

## Problem

The takeover rules assume a venue that keeps its epochs, order IDs and report numbers. The lab also
wipes, rolls back and corrupts the exchange's data disk, and a long run must show flat memory.

## Decisions

**Two identical copies of fixed-size, chained entries.** Choosing the better of two whole copies fails
when each is damaged in a different place; equal offsets let recovery choose entry by entry. The archive
wins a tie, because a rolled-back disk can hold entries that never became durable, and the chain of
checksums then rejects the rest of that history. Each entry notes its place in its sync, which tells
damage from a torn tail. Every entry carries the next report number, so old reports are found by binary
search, with no index in memory.

**The second copy moves to the archive in pieces.** Kept whole on the data disk, it grows by 128 bytes for
every order and fill, without end. Trimming it would need a checkpoint of the ledger, and exact answers about
old order IDs and reports would still need the entries. Moving full pieces keeps two copies of every entry and
leaves recovery as it is. The price is that old entries survive damage to a file, but not the loss of the archive.

**Duplicates by high-water mark.** Keeping every ID costs 8 bytes an order: 432 MB for 30 minutes at
30,000 orders/s. A correct emitter's IDs only grow, so memory holds the highest. An ID at or below it is
looked up in the journal while later orders wait, which keeps the answer exact and the order unchanged.
Only a faulty runtime pays for that.

**The clock waits, and does not jump.** Heartbeats show times that no report records, so the journal
reserves a second ahead. Restarting *at* the reservation would put the clock up to a second ahead of real
time, ageing every intent and skewing the evidence. Restarting behind real time is worse, since workers
extrapolate the clock and would find every intent stale. So the exchange journals its offset from the
wall clock, restarts on true time, and stays silent until the reservation has passed. The price is an
outage of at least 0.8 s and five small syncs a second.

## Evidence

- `PowerLossTest` kills the exchange at a random disk call four times a seed, with wipes and rollbacks
  between, while a reader resumes. 3,000 seeds passed; the build runs 120. It has found no bug.
- Six planted faults were each caught by a test: publishing before the sync, not syncing the archive, not
  mending, listening before the reservation ends, taking a higher epoch, and heartbeats that pass the open.
- A restart on a 159 MB journal took 0.79 s. Writing 752,830 rows of `exchange.csv` under load took 2.2 s.
- At 30,000 orders/s, an order's acknowledgement came back in about 2 ms at the median over loopback,
  with the two files synced one after the other. Syncing them in parallel was not tried: reports are not
  on the path from tick to order.
