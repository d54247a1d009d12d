# Quotes froze at the serving site

**Found by** a model testing market data, on real processes.

**Seen.** A firm's own feed had no trades, and a heartbeat of 10 s. The serving site's way fell silent. Quotes stood for 11 s and 45 opening orders went out, while the other site had every quote.

**Cause.** The two handlers compared only the times of their last trades.

**Fix.** They also compare the time at which a quote last changed.

**Options.** Any quote would not do, since the snapshot after the other site's reconnection would look like news and cost a needless gap. A source that gathers quotes may send them to the sites in turns, and a fixed patience would then move the turn each time. So a wait of up to 2.5 s that ended by itself, and in which the twin had no further news, is allowed for in the next 10 minutes. Remembering it for only 2.5 s still gave four changes of site in 13 changes of a quote.

**Cost.** The handler keeps each side's last quote. Such a source costs a change of site or two before its rhythm is known. Beside a node of 0.6.0, only trades are compared.

**Tests.** `OwnFeedTest.quotesAloneShowThatASiteHasLostItsWay` and `theOtherSitesSnapshotIsNoNewsInAQuietFeed`, and `ArrearsTest`.
