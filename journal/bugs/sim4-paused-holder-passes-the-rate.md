# A paused holder and its successor passed the rate

**Found by** the simulator.

**Seen.** A login wrote 122 requests in a second, at a rate of 121.

**Cause.** The throttle counted requests when they were numbered, and the holder wrote them 0.6 s later.

**Fix.** From version 4 a takeover counts those of the last second that have no answer as just sent.

**Test.** `RouterTest.whatALostHolderMayHaveWrittenLateCountsAgainstItsSuccessorsRate`.

**Cost.** A login that is near its rate has less room in the second after a takeover.
