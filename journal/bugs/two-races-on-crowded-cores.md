# A lease that lapsed for a moment, and a click that was lost

**Found by** CI, with three clusters at a time on 8 cores. Both tests had passed in the run before. Both causes are from reading, since neither failure left more than its message.

**`PlacementTest`** saw one status in which a worker "has no lease", though it was 19 ms behind the log. `VenueClock` read the wall clock and then the monotonic one. A thread that lost its core between the two took that wait, at its next reading, for a suspension of its machine, and gave its lease up until the next renewal.
Two readings of the monotonic clock now enclose that of the wall clock. The second is made only when the first suggests a standstill. `VenueClockTest` shows the race. A real lapse on starved cores is not ruled out.

**`InstrumentsTest`** clicked a button just after it had opened the view of symbols, and no dialog came. The view was centred, so its buttons moved up when its table loaded, and a click that spans that moment is lost. Views now hang from the top of the window, and the test requires that the button stays where it was.
