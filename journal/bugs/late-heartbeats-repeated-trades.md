# Late heartbeats made trades come twice

**Found by** reading, and then shown with the fakes.

**Seen.** Both handlers restarted on a line that was 2 s late, and had only heartbeats in it. A lane had already had five later trades from the other line. It heard of a gap, and then of those trades again.

**Cause.** A handler took a heartbeat as proof that the feed had reached the present. So it put the lane at the end of its tape, before trades that were still on their way. A lane that rejoined a named feed was placed in the same way.

**Options.** The lane could drop old trades, but that needs another time in its stored state, and the other site rebuilds runs from its own feed. The handler could mute messages that refute a heartbeat, but its twin would serve them.

**Fix.** Only a message proves a time for that purpose. Heartbeats still move the lanes' clocks.

**A first fix held back too much.** It also kept the gap and the restated quotes from the lane until that message, so a quiet feed's strategies heard no gap. `ItchClusterTest` failed.
A heartbeat now brings both, but leaves the lane at a number that no tape has. If late ticks follow, the lane hears of another gap.

**Cost.** After such a gap, a quiet feed is silent to the lane until its next message.

**Tests.** `SessionsTest.lateHeartbeatsMakeNoTradeComeTwice` and `lateHeartbeatsLetNoLaneRejoinBeforeItsLastTick`.
