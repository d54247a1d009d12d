# A session's own messages passed the throttle

Found by a model that checked the promises against a venue's record (PC8). With hedges waiting at a rate of 50, one second had 52 messages.

**Cause.** TestRequests, Logons and GapFills went out whatever the window held, and a new connection began with an empty one.

| Option | Why not |
|---|---|
| Keep three a second free for the session | It takes a tenth of a rate of 30 for good, and a takeover needs four. |
| Queue such messages in the state until there is room | A Logon's number must be fixed when the login is claimed. |
| **Number them at once, and let the holder wait for room** | Chosen. The log tells a new connection what its window still holds. |

From cluster version 5 the state counts such a message from when it can be written, and asks for no echo without room, since a delayed echo looks like a slow venue.

**Test.** `ThrottleTest.theSessionsMessagesCountWhileHedgesFillTheRate`.
