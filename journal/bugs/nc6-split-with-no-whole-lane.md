# NC6: both sites traded in a split that left no lane with both log nodes

Found by the tester of the core. With two log nodes a site, each site lost one, of different lanes. The sites were then cut apart, and both traded for the whole split. The lab's checker passed the run.

**Cause.** The witness and both checkers knew a split only as two members of one lane that miss each other.

**Fix.** `SiteProbe` sends heartbeats between log nodes that share no lane, and each member tells the witness whether it hears any log node of the other site. One more `Rift` times that, and the usual choice follows. The checkers count
a split whenever no running log node can talk with one of the other site.

**Test.** Five cases of `SeveralLogNodesTest` and a planted run in `TimeBreachTest` failed before. The audit's `test_checker` has the same run.

**Cost.** In such a split the lanes that only the other site could lead stand still, and P9 is not owed. Each North log node dials each South one.

**Not taken.** Choosing a site whenever each is alone in some lane. That needs no new link, but stops half the strategies when there is no split.

**A reset link to the witness.** The tester suspected that this ends the choice for a while. The choice never falls to nobody, and [passes on](nc12-nc15-choice-and-backlog.md) only if the link stays down:
`SplitScriptsTest.resetOfTheChosenSitesLinkToTheWitnessNeverLetsBothTrade`.
