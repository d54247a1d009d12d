# Yesterday's fill voided today's hedge

**Found by** a model testing the connectors.

**Seen.** A fill was heard after the next open. The cancel and the must-send hedge that it caused were dropped.

**Cause.** They bore the fill's time, which was of an earlier day.

**Fix.** From version 4 no report bears a time before its day's open. Exports give the trade's own.

**Test.** `CheckedReportsTest.whatIsDecidedOnYesterdaysFillBelongsToToday`.

**Cost.** None.
