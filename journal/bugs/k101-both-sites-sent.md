# Both sites sent orders while a log node was cut off

Found by a model checking the known issues.

**How it showed.** North's log node was cut off and one of South's two workers was dead. The exchange accepted about 100 orders from each site in 10 s, for different strategies.

**Cause.** Each strategy's emitter was chosen by itself, so guests emitted beside the leader's own workers. The simulator left a guest's orders out of its check of a split (TC4).

**Fix.** While the other log node is out of touch and guests are there, all lanes of a node share one `TradingSide`. Each counts the strategies that only its own workers could run, and those that only the guests could.
The side changes when that frees more than twice as many as it pauses, and every right at the other side is recalled. A choice by each lane alone would not do: a lane with no strategy on the dead worker would stay behind.

**Test.** `GuestWorkerTest.guestsTakeEveryStrategyIfTheirHostLacksAWorker` and `siteThatCanRunMoreTradesIfEachLacksAWorker`.
The simulator now counts every order in a split. A worker is a guest only for one lease after it has received its own confirmation from the other site. The lab's and the audit's checks of a guest are unchanged.

**Cost.** If a log node is down and each site lacks a different worker, some strategies now pause, since a dead node cannot be told from one that is cut off. One strategy that only a guest can run moves all the others once.
Grants have a new reason, `ONE_SITE`, from cluster version 4.

## Two ways that were left

**Seen.** If each site lost a different worker at once, both sent for a moment. With two log nodes a site, both sent for as long as the faults lasted.

**Cause.** Workers renew at different moments, so of two that die together one is found dead a few milliseconds sooner. Trading passed to the guests and straight back. Each lane then granted the new side
without waiting for the old one to stop in the others. And each log node chose by itself. Making a change wait for a lane's second count had not helped, since that is less than a renewal's period.

**Fix.** The sides take numbered turns. Nothing is granted in a new turn until every lane has said that the other side's rights are released or their leases over. A site's log nodes send each other their lanes' counts
(`SideLinks`, from cluster version 4), and the highest turn holds. The side that trades counts a strategy as soon as the other's worker is silent for a lease. A long silent holder that nobody can replace is recalled,
so that it cannot come back as a guest with its old right. No run showed that last case.

**Test.** `GuestWorkerTest.oneSiteTradesWhenEachLosesAWorkerAtOnce`, `logNodesOfASiteChooseTogether` and the cases of `oneSiteHasStoppedInEveryLaneBeforeTheOtherStarts` with two log nodes failed before.
The simulator's scripts can now have several log nodes a site. It was not run on real processes.

**Cost.** A change of sides waits for the slowest lane's recall, usually a commit and at most a lease. Each log node keeps one more link for each lane of its site's other log nodes.

## Log nodes of one site that are cut from each other

**Seen,** by reading and then in the simulator. Each took the other's silence for its death, and chose by itself.

**Fix.** The counts also go through the witness (`SideRelay`). A node that gives leases without the other site reaches the witness, so one that is silent both ways gives none.
To keep the present side while any node is silent would also be safe, but a dead node would then keep strategies from their guests.

**Test.** `GuestWorkerTest.logNodesOfASiteChooseTogetherThoughCutFromEachOther`. It was not run on real processes.

**Cost.** With several log nodes a site, each lane keeps one more link to the witness. While the other site is out of touch, it sends a small count on that four times in each lag that a ready standby may have.
