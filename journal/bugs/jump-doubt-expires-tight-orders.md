# A jump of the wall clock let orders with tight limits expire

**Found by** the project's own tests.

**How it showed.** Orders waited 100 ms after a jump forward.

**Cause.** The clock doubted itself for a fixed time, since a jump may be a suspension.

**Fix.** A pulse that the other site provably made after the jump ends the doubt, if its time agrees. A site in doubt
adds that to its pulses, so two that were suspended together do not clear each other.

**Test.** `SuspensionTest.aWallClockThatJumpsCostsNoOrderWithATightLimit`, which was marked as failing

**Cost.** Orders still wait about three pulses. With one site left they wait as before.
