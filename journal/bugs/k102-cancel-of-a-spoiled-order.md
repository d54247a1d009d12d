# A twin's cancel bore the terms of a spoiled emitter's order

**Found by** the simulator, in the FIX seed 14716.

**How it showed.** A cancel's symbol or side was not its intent's.

**Cause.** By the earlier trace, a spoiled emitter had sent another order under the ID. The gateway worded the cancel
for the order that the venue really had, which is the only cancel that can work. That does not depend on early writes.
The check was wrong.

**Fix.** The check no longer holds a change against its intent's terms if its order's ID may stand for two. The
simulated operator also no longer settles orders that were never sent, which only early writes needed. That code stopped
the seed 17048, and led to SETTLE in 5955.

**Test.** None of its own. The seeds mean other runs now.

**Cost.** None.
