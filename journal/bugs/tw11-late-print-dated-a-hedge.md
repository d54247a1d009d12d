# A trade from before the open voided today's hedge (TW11)

**Found by** a model testing the connectors.

**Seen.** On day 2 a FIX feed reported a trade late, with its true time from before the open. The cancel and the must-send order that it caused were cancelled unsent.

**Cause.** An intent's day is told by the time of its cause. The fix of TJ10 covered only reports.

**Fix.** From cluster version 4, no intent that lasts for the day is dated before that day's open, whatever caused it. An ordinary order keeps the tick's time, and expires.

**Test.** `LateFillTest.soDoesATickFromBeforeTheOpenCauseACancelThatIsSent`.

**Cost.** Such an intent's cause time is the open's.
