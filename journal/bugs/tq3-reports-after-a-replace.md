# The books missed what followed a replace

**Found by** a model testing the fixes of this round, whose script tried twelve reports after a replace at a venue that counts anew.

**Seen.** On real processes, with `replaces_what_rests`, two were booked wrongly.

1. The venue replaced the order itself, down to 35. The books kept 60.
2. A fill on the new terms overtook the answer to a replace. 40 rested, and the books said 50. A standard venue showed this too.

**Cause.** The books did not know the setting, so they kept the old total and took a report with a lower one for a repeat. An answer counted as overtaken only by a copy on another login.

**Fix.** From version 4 each report carries the setting. An answer is also overtaken if a fill has borne its ID, and the two add up to the same quantity.

**Test.** In `CheckedReportsTest`: `aVenueThatIsKnownToCountAnewMayReplaceTheOrderItself` and `aFillOnTheNewTermsMayOvertakeTheAnswerToItsReplace`.

**Cost.** None.

**No bugs.** A replace that is never answered waits for an operator, as at any venue. A fill that crosses a replace does not lessen it at such a venue (TQ2). The limits count both, and denied the tester's replace that could have passed `max_position`.
