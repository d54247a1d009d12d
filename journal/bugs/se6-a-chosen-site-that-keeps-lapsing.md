# SE6: a chosen site that kept lapsing stopped all trading

Found by the simulator's seeds 205002 and 212140 at `5bf733fa`. In a split the witness chose North, whose log node then ran only once in about two and a half failure timeouts.
No lane had a leader from then on, even after the split healed, though South and the witness were sound.

**Cause.** The choice ends once its site has been out of touch for longer than a lost packet takes, and each word from the site started that time again. North was heard often enough
to keep the choice, and too seldom to be elected.

**Fix.** The chosen site's lapses add up until it leads every lane (`TieBreak`).

**Test.** `SplitScriptsTest.chosenSiteThatKeepsLapsingAndLeadsNothingLosesTheChoice`. Its four cases sent no order before the fix, and both seeds hold after it. It did not show on real processes: with a log node that ran for 3 ms in 153,
one run each before and after the fix passed the choice to South within a second.

**Cost.** A site that has two short lapses before it has won all its lanes can now lose the choice.
