# An entry that is never used ended the data connection

**Found by** a model trying faults that outside reports describe.

**Seen.** A volume of `1.2E7`, or a date of `00000000`, was enough.

**Cause.** Every entry's size and time were parsed.

**Fix.** A size or position is read only when it is used. A time that cannot be read gives way to the message's.

**Test.** `FixMarketDataTest.whatIsNeverUsedMayHoldAnything`.

**Cost.** None.
