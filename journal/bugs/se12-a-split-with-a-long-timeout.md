# SE12: with a long failure timeout, both sites traded for over 3 s of a split

Found by seed 800402, whose timeout was 1,453 ms. The site that was not chosen sent its last order 3.3 s into the split.

**Cause.** The sites miss each other after one timeout, the witness waits half a timeout more, and then a lease must run out. Above about 1.2 s, that is more than 3 s.

**Fix.** The witness makes its provisional choice in time for the longest lease to end within 3 s. The lasting choice and its alarm wait as before.

**Test.** `SplitScriptsTest.onlyOneSiteTradesAfterThreeSecondsWithALongTimeout`. Both cases of 1,500 ms failed before.

**Cost.** None up to a timeout of 1 s. Above that, a silence that is little longer than the timeout can move a lane.
