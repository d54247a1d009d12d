# With one connection, a hung server kept its site's turn

**Found by** a model testing market data, on real processes.

**Seen.** The serving site's server accepted connections and said nothing. No tick came for 12 s, beside a sound server at the other site.

**Cause.** A site counted as fit once it had dialled.

**Fix.** In an open market, a site that holds the turn is unfit once its source has missed two heartbeats, or has not answered in 3 s.

**Cost.** While both servers hang, the sites log on in turns, about every 3 s.

**Test.** `OwnFeedTest.withOneConnectionAServerThatHasHungGivesWayToTheOtherSites`.
