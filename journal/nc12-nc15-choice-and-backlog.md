# NC12, NC15: in a split, the choice passed to a site that was far behind

Found by the tester of the core. The site that is not chosen gets no log. A lapse of one timeout at the chosen site passed the choice to it, and intents expired while it caught up (NC12). When the choice had to pass,
as a worker had died, it never settled over a link of 20 Mbit/s, and that worker's strategies sent nothing for 31 s (NC15).

**Cause.** The witness answered a pull with up to 8 MB, behind which its heartbeats queued. The site took it for gone and dropped the answer. The witness took the site for failed or late, and chose the other again.

**Fix.** The witness waits out one lost packet, 215 ms, before it gives up on the chosen site. `PullPace` sizes each answer to hold the link for half a timeout. While the chosen site's backlog shrinks, it keeps the fitness that it was chosen with. And a site that failed gets the choice back if it returns
while the other has over twice as much to fetch.

**Test.** `SplitScriptsTest.siteThatMustCatchUpOverANarrowLinkKeepsTheChoiceMeanwhile` and `shortPauseOfTheChosenLogNodeMovesNothing` failed before. `choiceComesBackAfterALapseIfTheOtherSiteIsFarBehind` passed then too,
only because the other site's fetch failed.

**Not taken.** Smaller frames alone, which still queue.

**Cost.** If the chosen site dies in a split, the takeover starts up to 175 ms later. A pull from the witness starts at 64 KB and grows fourfold with each round trip. When the choice does pass, nothing trades until the backlog is fetched.
