# A day opened on yesterday's orders

**Found by** a model testing the connectors.

**Seen.** With a session around the clock, a strategy heard `onOpen`, and then a fill of the day before.

**Cause.** The calendar's open did not wait for the close's cancels.

**Fix.** It waits for them, for 10 s at most.

**Test.** `CalendarTest.aSessionThatFollowsAtOnceWaitsAWhileForTheLastOnesCancels`.

**Cost.** Such a market pauses for a round trip to the venue each day, and up to 10 s if a cancel is not confirmed.
