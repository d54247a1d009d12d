# SR10: with a far witness, a site's loss let intents expire

Found by a review. `sim --slow 'outage witness 150ms'` let 14 to 20 intents expire on 6 of seeds 2 to 21.

**Cause.** When the leader falls silent, the other site passes its last batches to the witness, so that they are committed before the election ends. On those seeds the witness's pre-vote came early, and the site stood before the acknowledgement arrived. The new term
voided it. Elected about 50 ms sooner, the leader then spent a whole round trip on committing what it had inherited.

**Fix.** A site does not stand while that acknowledgement is due, which is at most one round trip and three heartbeats from the leader's last word. A near witness answers within the usual patience.

**Test.** Seeds 5 and 7 are in `SlowSweepTest`. All 320 outages of seeds 2 to 41 hold.

**Left.** The longest wait is 403 to 483 ms, against an age limit of 500. A takeover takes three round trips to the witness, so one that is further away still costs intents.

**An attempt at the rest.** A site stood as soon as the other was out of touch, with no pre-vote and no wait for the witness's acknowledgement. With a witness 250 ms away, that cut the expired intents from 72 to 11, and not to none.
It also broke 13 of `ElectionTest`'s 25 cases: in a split, the site that was not chosen raised the term without end, and nothing committed. It was undone.
Any takeover needs the witness's answer, so none can be in time once that round trip nears the age limit.
