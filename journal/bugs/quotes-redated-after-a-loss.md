# Old quotes were dated as new after a loss

**The problem.** A tape's times cannot go back, and `TickRecorder` dated a loss by the present. Sources lose messages just when they are behind, so the backlog after the loss bore the present time.
A model testing a feed of its own heard 169 quotes that had ceased to hold up to 1.5 s before their times. An order on one passes any age limit.

**The cause.** I had wanted the present for three things: a gap that counts as today's, no trade twice, and a time past the lanes' last tick. The first needs only the open's time, and the second the last trade's.
The third is better left to the source, since a lane should not rejoin a handler that is behind what it has had.

**The fix.** A loss bears the source's latest time, and no earlier one than the open. Holding old quotes back until the source is in time was weighed, and would have been a second rule for lateness beside the lanes'.

**Test.** `OwnFeedTest.quotesThatFollowALossInABacklogKeepTheirOwnTimes`, in which quotes were 242 ms too young.

**The same kind at a rejoin.** Restated quotes bore the lane's time, which is the foremost feed's. They now bear the time of their own feed's last message, and not of a heartbeat, since ITCH's has no time
and may have waited in a socket. So in a quiet feed they look older than they are. `OwnFeedTest.theQuotesOfALateFeedAreNotDatedByAnotherFeed` found them 150 ms too young. No test has the late heartbeat.
