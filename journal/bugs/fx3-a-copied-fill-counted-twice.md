# FX3, FX4: a copy was matched by its ExecID alone

**Found by** a model testing the gateway, and by a model reviewing the design.

**Seen.** A drop copy counted its own ExecIDs, and one equalled that of another order's fill. A lost login's fill was then booked from the copy and again from the replay: 2,020 against the venue's 1,020.
A copy with one of yesterday's ExecIDs passed for booked, so it was neither booked nor named.

**Cause.** `Copies.isBooked` ignored the venue and the order, and one match made the drop copy trusted for good.

**Fix.** Copies use `FillFinder`, as reports do. That is not enough where each session counts from 1, since the first fills then match by chance. So a fill that a copy has booked is also known by its ClOrdID, total, quantity and price,
and takes the ExecID that its own login tells. A mismatch ends the trust. Options and costs are in [the redesign](../judging-copies-in-the-log.md).

**Tests.** In `DropCopyTest`: `anExecIdOfAnotherOrderMakesNoCopyBelieved`, `aFillCountsOnceThoughItsCopyBoreAnotherExecId` and `aCopyWithTheExecIdOfAnEarlierOrderIsNoRepeat`.
