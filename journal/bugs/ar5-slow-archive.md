# AR5: an archive with slow syncs failed for good

A tester's lead. On real processes, with each of its syncs held for 6 s, South's archive took no segment and no trail in 100 s.

**Cause.** Each call was given up after 5 s, and its job began again.

**Fix.** A call that returns after it was given up doubles the patience. That lasts for twenty times its own length after the last slow call.

**Test.** `WatchedDiskTest.callsThatAlwaysOutlastThePatienceComeToSucceed`. In the first case the trail now advances, and the alert clears.

**Cost.** For 200 s after a hang has ended, the next one is noticed after 10 s, not 5.
