# NIGHT: ticks that were served past an unheard close came again

**Found by** a model that wrote the reference book, by reading. It was then shown in the feed's rig, and never on real processes.

**Seen.** One site's ITCH handler hears nothing of the venue from a close until after the next open, and so serves the new day's first ticks under the old day. If the lane's lead then moves, the other handler serves those 20 trades again.

**Cause.** A handler left out only the ticks that it had served itself.

**Fix.** It goes by how far any lane has got in a day, which the lane's request shows. The lane is told of a gap.

**Test.** `SessionsTest.ticksThatWereServedPastAnUnheardCloseAreNotRepeatedNextDay(true)`.

**Cost.** A lane that never had those ticks is given the same gap, if it reads that handler later.

## If the lead moves just after the close

Once the lane had logged the late close, its request no longer showed how far it had got, and the ticks came twice.

| Option | Outcome |
|---|---|
| Go on from the time of the request | Rejected: it costs ticks at every failover near an open. |
| Ask the other handler | Rejected: that one is cut off in just this case. |
| The lane names its last number in its request | Rejected: a node's lanes share one subscription, and may have got differently far. |
| Go by log time | Rejected: that can be a little behind the last tick, or ahead of it. |
| The lane keeps the time of its last tick, and leaves out what a later day repeats | Chosen (`LastTick`). |

The leader logs a gap for what it leaves out. From cluster version 5 a lane's summary keeps the time, so it also outlasts a restart. The handler's own check stays for lanes at version 4.

**Test.** `SequencerTest.ticksThatAHandlerServedPastTheCloseAreNotLoggedAgain`, with a new leader after each step. A whole simulated cluster did not show the bug at any of 67 moments of a crash, so `ItchClusterTest` covers only the common case.

**What it upset.** At first every lane's summary kept the last tick. Those few bytes changed the run of `LastStartScriptsTest.archiveThatFillsLaterKeepsWhatItHasTaken` at seed 1, whose log nodes then filled their disks for good. Only a handler's ticks are kept now, and the test passes at seeds 1 to 20.
That hides a weakness and does not cure it. In the trace, the returning workers bring about a thousand entries within 0.4 s. On that test's disk of 768 KB, only about 12 KB lie between the level at which a lane rests and the one at which it stores nothing. Both sites passed the second while a worker's old snapshot still held the log. Commit `70dd2f32` shows it, and [the cause](a-long-replay-used-up-the-reserve.md) was found later.
