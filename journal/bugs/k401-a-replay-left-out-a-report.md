# A takeover waited 3 s for one report

**Found by** the project's own audit, in both runs of the heavy storm 999041.

**Seen.** The venue's log says that it resent 2,200 messages. The gateway lacked the 276th, and closed the login after 3 s.

**Cause.** The gateway asked for a gap only once on a connection. Where the message was lost is inferred, and not traced. The test venue sent fills from another thread during the replay. Its engine does not lock a replay against those, and its socket library, MINA 2.1.4, lets two threads share one queue and overwrites a write request that takes two messages from it. Real venues run that engine too.

**Fix.** When a replay has passed a number that is still missing, the gateway asks for it again at once, but only once.

**Test.** `SessionTest.aReportThatAReplayLeavesOutIsAskedForAgainAtOnce`.

**Cost.** A second replay.
