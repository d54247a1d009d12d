# PR8: a lane that had bounced stayed at a late site

Found by a review. After three short delays had passed a lane back and forth, it stayed for 8 s at a site whose feed was 800 ms late, and intents expired.

**Cause.** A lane that bounces is kept, in case leading itself makes a site late. Nothing ended that early.

**Fix.** It ends once the leader has been in time for 250 ms, or is that much later than the other site.

**Test.** `SlowPartsTest.laneThatHasBouncedStillLeavesASiteThatAloneIsLate`, whose two cases fail before the fix. On real processes the review's scenario now lets none of 2,000 intents expire.

**Cost.** Under overload this passed lanes back and forth, so [a lane that bounces twice is kept](overload-passed-lanes-back-and-forth.md).

**Left.** Such a lane stays for up to 8 s at a site that turns late by itself just then (`LeaderChoiceTest.laneThatHasBouncedTwiceLeavesASiteThatAloneIsLateFromThenOn`, expected to fail).
The leader has to know whether the other site would be in time *if it led*, and only a leader takes the ticks. In an overload and at a sick site alike, it is late and its follower is quick.

| Sign | Why it does not part them |
|---|---|
| How late the leader is | An overload's backlog grows through any threshold. The first fix used 250 ms, and gave 229 handovers in the test's 24 s. |
| How busy its thread is | A site whose cores something else has taken is just as busy. |
| Whether only the feed is late | Ticks that queue behind a slow link and behind a full lane look the same. |

Only a handover tells. So the longest wait at a sick site is also the time between trials in an overload, and to shorten the one is to make the other more frequent. Having both sites take
every tick would tell without a trial, but doubles the feed and adds load just when there is too much.
