# US5: a loss limit on stale books passed for sound

**Found by** a model playing a new user.

**Seen.** 20 s after a site fell silent, the venue still held its login. `positions` said that its books were 20 s old. `groups` called the loss limit `in force`, and exited with 0.

**Cause.** Log nodes value the fills that they have at current prices, so their figures looked current. `groups` never asked how late the reports were.

**Fix.** `groups` asks the survey for its doubt about each member's lane, and whether the feed is silent. It then calls the limit `stale`, names the cause, and exits with 1.

**Not chosen.** Treating such a group as unjudged would let it only close positions. A lane's reports are as late as its slowest login's, so one silent site would stop every such group for about 72 s at a 30 s heartbeat, on all logins and at all venues. Open orders count as filled, so the limits on values and positions bound what can happen unseen.

**Test.** The end of `FirmAtTwoVenuesTest`.
