# A slow member's gross and net values stood still

**Found by.** A model, while fixing the same mistake in a group's loss.

**How it showed.** The others kept room that its positions had risen into.

**Cause.** A usage went by the replica's own prices.

**Fix.** Once a usage is late, the log node adds what the positions have risen by, for the allotter and for `groups`.

**Test.** `GroupScriptsTest.theValuesOfMembersThatReportNothingRiseWithThePrices`.

**Cost.** A fall frees no room until the member reports it. It takes effect from cluster version 4.
