# One site's full disks stopped the sound site

Found by a model checking the known issues.

**How it showed.** One site's archive and data disk filled while a strategy waited for an operator. The whole lane paused, and its test had been changed to expect that.

**Cause.** A follower with no room asks the leader to pause ticks, so that the entries which free its disk still fit. No such entry comes for a strategy whose rebuilt replicas differ.

**Fix.** It asks for no pause while such a strategy holds its log (`LastStarts.mayPass`). It keeps that log, fills up and drops out, and the lane goes on with the witness. Its workers become guests, so a rebuild still compares two replicas.

**Test.** `LogLeftToOneSiteTest.siteWithNoRoomKeepsTheLogAndTheOtherTradesOn`, which replaces the test that expected the pause.

**Cost.** The full site may stay behind until an operator makes room, and the witness fills meanwhile.
