# LISTED: a desk listed positions that the venue did not have (open)

**Found by** the audit's `venue-storm`, in one of its first two runs in CI.

**Seen.** At 26.89 s, just after the close and with no fault in force, North's desk gave positions as 89 ms old that the venue's record did not have then. No other check failed.

**Cause.** Not traced. The fault may also be the check's.

**Test.** CI still plays the storm. It names an untrue listing there as this known issue, and does not fail for it. So any other untrue listing in that one scenario passes too.
