# Elections from heartbeats, with no requests

**Problem.** The failure timeout is 100 ms and the witness is 10 ms away. Textbook Raft adds a random wait and a pre-vote
round trip to each failover, and its candidates give up after a timeout, so they never win once a round trip is longer
than that. The lab adds delays of some 100 ms to links.

**Options.**

| Option | Verdict |
|---|---|
| Request and reply, with timeouts that double | Not built. It needs a timer and a resend rule for pre-vote, vote and probe, and an estimate of the round trip. |
| Every heartbeat carries the sender's pre-vote, vote, role and last entry | Built. |

A pre-vote is then already at the follower when its timeout ends, because the witness gives up on the leader at 0.7 of
the timeout. A candidate stands again only when a heartbeat says that the vote is spent, never because time has passed.
Only two members can stand, and the worse yields to the better, so there is no random wait before the first attempt.
The same heartbeats answer a recovering member's probe, and tell the witness who hears whom.

**Figures**, in simulated time over 200 seeds (round trips of 2 ms and 10 ms, syncs of 0.2 ms), until commits resume:

| Event | Least | Median | Most |
|---|---|---|---|
| The leader goes silent | 118.1 ms | 120.8 ms | 122.2 ms |
| The leader's links are reset | 30.8 ms | 31.2 ms | 31.6 ms |
| Handover | 5.7 ms | 6.0 ms | 6.3 ms |
| North and South are cut | 187.7 ms | 190.0 ms | 194.5 ms |

Tests also elect a leader with round trips of 600 ms, and with syncs of 450 ms.

**Earlier lives.** Incarnation numbers alone cannot say which of two lives is the later, since a member with an old
disk cannot count. So a listener takes a link only after the dialer has confirmed its answer, and closes all others at
that moment. Every new link makes a member forget that peer's acknowledgements and announcements, and the vote it gave
it. The Spin model does not need the last of these, since it judges a vote on the candidate's present log.

**Left open.** A member does not count its own pauses against its peers, but the timeout itself does not adapt.
