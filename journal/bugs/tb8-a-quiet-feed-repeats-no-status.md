# TB8: a quiet ITCH feed repeats no status (open)

**Found by** a model testing the connectors. The feed sent only heartbeats after the open, and a halted symbol's status was still `UNKNOWN` after 10 s.

**Cause.** Statuses and levels are repeated as messages move time, so that both sites number them alike. Heartbeats have no time or number of their own.

**No fix was tried.** The open could restate them, as it does [the quotes](cl3-yesterdays-quotes-stood.md), but a deployment would still wait for a message.

**Test.** `feed.SessionsTest.aFeedOfHeartbeatsAloneRepeatsTheStatus`, which is expected to fail.
