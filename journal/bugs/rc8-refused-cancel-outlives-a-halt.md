# A refused cancel outlived a halt

**Found by** a model checking the record of clusters at a FIX venue.

**Seen.** With both workers down, `halt --cancel-orders` exited with 0 while 6 of 16 orders rested.

**Cause.** As in RC1. The halt's answer also never looked at what the cancels had done.

**Fix.** Refused cancels go again. The halt waits a second for the venue, lists the rest as `STILL RESTING`, and exits with 1.

**Test.** `CancelDutyTest` and `HaltAtAGatewayTest.itNamesWhatStillRestsAfterAWait`.

**Cost.** The answer to such a halt comes a round trip to the venue later, and at most a second. The halt itself binds as soon as before. It waits for cluster version 4.
