# NIGHT: ticks that were served past an unheard close came again

**Found by** a model that wrote the reference book, by reading. It was then shown in the feed's rig, and never on real processes.

**Seen.** One site's ITCH handler hears nothing of the venue from a close until after the next open, and so serves the new day's first ticks under the old day. If the lane's lead then moves, the other handler serves those 20 trades again.

**Cause.** A handler left out only the ticks that it had served itself.

**Fix.** It goes by how far any lane has got in a day, which the lane's request shows. The lane is told of a gap.

**Test.** `SessionsTest.ticksThatWereServedPastAnUnheardCloseAreNotRepeatedNextDay(true)`.

**Cost.** A lane that never had those ticks is given the same gap, if it reads that handler later.

**Open.** If the lead moves after the lane has logged the late close and before it has logged the gap, its request no longer shows how far it had got. `theyAreNotRepeatedIfTheLeadMovesJustAfterTheClose` is expected to fail. Two cures were weighed and not built. Going on from the time of the request would cost ticks at every failover near an open. Asking the other handler fails in just this case, since that one is cut off. The lane would have to keep its last number of the day, and name it in its request.
