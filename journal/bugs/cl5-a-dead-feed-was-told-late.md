# CL5: a dead ITCH feed was told after 3 s

**Found by** a model testing the connectors. Opening orders went out on dead prices meanwhile.

**Cause.** The feed's time ran with the venue's clock for the 2.5 s in which the lines counted as alive.

**Fix.** It runs at most 1.1 s past the last packet, so the silence is told after 1.6 s. MoldUDP64 allows no better, since a sound but quiet feed sends only one heartbeat a second.

**Cost.** If all lines lose the same heartbeat of a quiet feed, strategies hear of a short silence.

**Test.** `feed.SessionsTest.timeStandsOnceAHeartbeatIsOverdue`.
