# NT2: one overloaded strategy moved the choice in a split

Found by the tester of takeovers, in the fix of EM6. Both sites were sound, and one strategy needed more than a core. From 30 s into the split the choice kept passing, and all strategies were silent for 1.3 s in every 3.3 s.

**Cause.** `SitePace` called a site late if any one strategy was. The other site forgot its own verdict after 30 s, and then ranked higher.

**First fix.** A worker was judged by its quickest replica, and not at all if its only one in a lane was overloaded. A later review found that this brought EM6 back: a slow worker with one strategy in each lane kept the choice.

**Fix.** A worker is still judged by its quickest replica. When all its replicas in a lane are overloaded:

| What is known | The site counts as late |
|---|---|
| The twin has been heard since that began | Unless the twin is overloaded too |
| It has not | Unless the worker copes with a strategy of another lane (`WorkerLoad`) |

A lone replica that falls behind on a quick link gets 1.6 s, in which its load is measured. Without that, a strategy that turned overloaded during a split moved the choice before it was known to be so.

**Test.** `SplitWithSickWorkerTest`. With the first fix alone, these failed: the slow worker with four lanes, the strategy that is overloaded at one site, and the one that turns overloaded in the split with four lanes.
On real processes, with two strategies in two lanes, the chosen site's worker was slowed 40 times in a split. From 4 s later, 4 orders went out in 13 s before the fix, and 1,045 of about 1,300 after it. That is one run each, on a busy machine.

The tester's own script was run again on later code, on a busy machine. One site was chosen for the whole split of 70 s, and the sound probes' longest silence was 0.23 s. The overloaded strategy had not caught up when the lab stopped waiting, so the lab failed the run.

**Cost.** One byte in a renewal. A slow worker with one strategy in a lane loses the choice up to 1.6 s later than one with several.
