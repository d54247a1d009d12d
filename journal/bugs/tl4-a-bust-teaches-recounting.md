# One bust made other replaces too small

**Found by** a model testing the fixes of this round, before any release.

**Seen.** The answer to a replace overtook a bust. Replaces of other orders then left out their fills.

**Cause.** [The fix of TJ7](tj7-oversized-replace.md) took that one answer for the venue's habit.

**Fix.** It counts for other orders only after 2 s, and a bust or a correction within them takes it back.

**Test.** `CheckedReportsTest.anAnswerThatOvertakesABustChangesNoOtherOrdersReplace`.

**Cost.** At a venue that does count anew, replaces need a trim for those 2 s.
