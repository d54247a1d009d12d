# Both sites sent orders while a log node was cut off

Found by a model checking the known issues.

**How it showed.** North's log node was cut off and one of South's two workers was dead. The exchange accepted about 100 orders from each site in 10 s, for different strategies.

**Cause.** Each strategy's emitter was chosen by itself, so guests emitted beside the leader's own workers. The simulator left a guest's orders out of its check of a split (TC4).

**Fix.** While the other log node is out of touch and guests are there, all lanes of a node share one `TradingSide`. Each counts the strategies that only its own workers could run, and those that only the guests could.
The side changes when that frees more than twice as many as it pauses, and every right at the other side is recalled. A choice by each lane alone would not do: a lane with no strategy on the dead worker would stay behind.

**Test.** `GuestWorkerTest.guestsTakeEveryStrategyIfTheirHostLacksAWorker` and `siteThatCanRunMoreTradesIfEachLacksAWorker`.
The simulator now counts every order in a split. A worker is a guest only for one lease after it has received its own confirmation from the other site. The lab's and the audit's checks of a guest are unchanged.

**Cost.** If a log node is down and each site lacks a different worker, some strategies now pause, since a dead node cannot be told from one that is cut off. One strategy that only a guest can run moves all the others once.
Log nodes choose apart, so a site with several, of which two or more have lost their peers, may still choose both ways. Grants have a new reason, `ONE_SITE`, from cluster version 4.

**Left.** If each site loses a different worker at once while a log node is cut off, both can send for a moment. A model saw that in the simulator at one of seven moments, 1.3 s into the split. The cause is not known.
Making a change of sides wait for a lane's second count did not help. `GuestWorkerTest.oneSiteTradesWhenEachLosesAWorkerAtOnce` is marked as expected to fail.
