# CO5: yesterday's timer traded today

**Found by** a model testing the core. The links to the exchange were out from before a close until after the next open. A timer of day 1 fired before the close was heard, and its sale filled on day 2.

**Cause.** In a silence of the feed, log time follows the venue's clock, and it leapt into the next day. A decision's day is told by its time alone.

**Fix.** Log time does not pass an open that is not logged. Neither a worker nor the report stream tells the lane a time of such a day. An ITCH handler whose feed died at night serves the open all the same, so that time goes on and positions can be closed.

Judging each intent by its replica's day was rejected. The venue, the emitter and every checker would have needed that day beside the cause's time.

**Cost.** Until the lane hears of the open, no timer fires.

**Tests.** `DayScriptsTest.logTimeDoesNotPassAnOpenThatIsNotLogged` and `feed.SessionsTest.aFeedThatDiesAtNightStillOpensTheDay`.
