# TE4: one late message silenced a quiet feed

**Found by** a model testing the fix of [CL5](cl5-a-dead-feed-was-told-late.md), which caused it. One ITCH packet came 0.9 s late, and only heartbeats followed. The feed counted as silent from then on.

**Cause.** Every heartbeat was dated back by the last message's lateness, and the next was thus always overdue.

**Fix.** A heartbeat is due 1.1 s after the last packet's arrival. The lateness counts only where ticks could be lost, as at the close. It costs nothing.

**Test.** `feed.SessionsTest.heartbeatsMoveTimeAfterOneLateMessage`.
