# NC12, NC15: in a split, the choice passed to a site that was far behind

Found by the tester of the core. The site that is not chosen gets no log. A lapse of one timeout at the chosen site passed the choice to it, and intents expired while it caught up (NC12). When the choice had to pass,
as a worker had died, it never settled over a link of 20 Mbit/s, and that worker's strategies sent nothing for 31 s (NC15).

**Cause.** The witness answered a pull with up to 8 MB, behind which its heartbeats queued. The site took it for gone and dropped the answer. The witness took the site for failed or late, and chose the other again.

**Fix.** The witness waits out one lost packet, 215 ms, and at least two timeouts, before it gives up on the chosen site. `PullPace` sizes each answer to hold the link for half a timeout. While the chosen site's backlog shrinks, it keeps the fitness that it was chosen with. And a site that failed gets the choice back if it returns
while the other has over twice as much to fetch.

**Test.** `SplitScriptsTest.siteThatMustCatchUpOverANarrowLinkKeepsTheChoiceMeanwhile` and `shortPauseOfTheChosenLogNodeMovesNothing` failed before. `choiceComesBackAfterALapseIfTheOtherSiteIsFarBehind` passed then too,
only because the other site's fetch failed.

On real processes, one run each on a busy machine: NC12's script let no intent expire (63 with a wait of only 1.5 timeouts). NC15's passes, with a silence of 15 s instead of 31.

**Left.** About 11 s of that silence is the fetch. After it the choice passed back and forth four times in 5 s before it settled. The likely cause is that the new leader's own backlog of ticks fills the narrow link.

**Not taken.** Smaller frames alone, which still queue.

**Cost.** If the chosen site dies in a split, the takeover starts 175 ms later at the default timeout. A pull from the witness starts at 64 KB and grows fourfold with each round trip. When the choice does pass, nothing trades until the backlog is fetched.
