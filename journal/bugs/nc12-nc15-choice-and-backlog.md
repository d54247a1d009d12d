# NC12, NC15: in a split, the choice passed to a site that was far behind

Found by the tester of the core. The site that was not chosen got no log. A lapse of one timeout at the chosen site passed the choice to it, and intents expired while it caught up (NC12). When the choice had to pass,
as a worker had died, it never settled over a link of 20 Mbit/s, and that worker's strategies sent nothing for 31 s (NC15).

**Cause.** The witness answered a pull with up to 8 MB, behind which its heartbeats queued. The site took it for gone and dropped the answer. The witness took the site for failed or late, and chose the other again.

**Fix.** The witness waits out one lost packet, 215 ms, and at least two timeouts, before it gives up on the chosen site. `PullPace` sizes each answer to hold the link for half a timeout. While the chosen site's backlog shrinks, it keeps the fitness that it was chosen with. And a site that failed gets the choice back if it returns
while the other has over twice as much to fetch.

**Test.** `SplitScriptsTest.siteThatMustCatchUpOverANarrowLinkKeepsTheChoiceMeanwhile` and `shortPauseOfTheChosenLogNodeMovesNothing` failed before. `choiceComesBackAfterALapseIfTheOtherSiteIsFarBehind` passed then too,
only because the other site's fetch failed.

That left a silence of 13.5 to 15 s, most of it the fetch, and the choice then passed back and forth before it settled.

**Second fix.** The site that is not chosen keeps pulling from the witness (`Election.keepsUp`), with answers that hold the link for a quarter of a timeout. Its workers stay warm too.
`SplitScriptsTest.siteThatWasNotChosenHasKeptUpAndTakesOverAtOnce` fails without it. The two tests of a backlog now pause that site to give it one.

On real processes, on an overloaded machine: NC12's script let no intent expire. In two runs of NC15's the silence was 1.4 s and 3.4 s. In the first the choice passed once.
In the second, the replay of a worker that the script pauses took 2 s, and a stall of 0.5 s later passed the choice there and back.

**Found on the way.** A witness that woke in an old split helped South in one lane and North in the other, because lanes reconnect one by one and each saw only one site.
It now also looks across lanes, and stays with a site that already leads one. `onlyOneSiteTradesWhenTheWitnessWakesInAnOldSplit` showed it.

**Not taken.** Smaller frames alone, which still queue.

**Cost.** If the chosen site dies in a split, the takeover starts 175 ms later at the default timeout. In a split the witness sends the log as well as receiving it, and both sites' disks fill.
A site that was away for part of the split must still fetch what it missed before it can lead.
