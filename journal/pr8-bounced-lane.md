# PR8: a lane that had bounced stayed at a late site

Found by the review before this round. After three short delays had passed a lane back and forth, it stayed for 8 s at a site whose feed was 800 ms late, and intents expired.

**Cause.** A lane that bounces is kept, in case leading itself makes a site late. Nothing ended that early.

**Fix.** It ends once the leader has been in time for 250 ms, or is that much later than the other site.

**Test.** `SlowPartsTest.laneThatHasBouncedStillLeavesASiteThatAloneIsLate`, whose two cases fail before the fix. On real processes the review's scenario now lets none of 2,000 intents expire.

**Cost.** Under overload this passed lanes back and forth, so [a lane that bounces twice is kept](overload-passed-lanes-back-and-forth.md).
