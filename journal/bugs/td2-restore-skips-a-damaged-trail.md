# Restore freed strategies whose restraints lay in a damaged file

**Found by** a model testing the operator's tools.

**How it showed.** One bit was flipped in the trail file that held a halt and a pause. `restore` exited with 0, and both strategies traded.

**Cause.** The reader stepped over any part of the trail that it could not read.

**Fix.** It notes how far each lane's gaps reach. A strategy with a gap after its snapshot comes back paused, and `restore` says why. Refusing would leave a firm with one damaged backup no way back.

**Test.** `RestoredIdentityTest.aLiftedHaltStaysLiftedAndALostTrailFreesNobody`.

**Cost.** A copy with no trail at all restores every strategy paused.
