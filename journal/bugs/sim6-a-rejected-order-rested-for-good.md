# A rejected order rested in the books for good

**Found by** the simulator.

**Seen.** The venue rejected an accepted order just as the gateway asked after it. The gateway cancelled it every 8 s, and the day never settled.

**Cause.** Such a rejection may refuse only the question, so a cancel follows. The venue refused that as too late, with the status Rejected, which counted as an end only with the reason "unknown order".

**Fix.** It counts with "too late" too. With no reason it still does not, since some venues give that status to every refusal.

**Test.** `CheckedReportsTest.anOrderThatIsRejectedWhileItIsAskedAfterEnds`.

**Cost.** None.
