# NT2: one overloaded strategy moved the choice in a split

Found by the tester of takeovers, in the fix of EM6. Both sites were sound, and one strategy needed more than a core. From 30 s into the split the choice kept passing, and all strategies were silent for 1.3 s in every 3.3 s.

**Cause.** `SitePace` called a site late if any one strategy was. The other site forgot its own verdict after 30 s, and then ranked higher.

**Fix.** A worker is judged by its quickest replica, and not at all if its only one is overloaded.

**Test.** `SplitWithSickWorkerTest.oneOverloadedStrategyMovesNoOthers`, both cases of which failed before. The tester's script now passes.

**Left.** If all of a worker's several strategies in a lane are overloaded at both sites, the choice passes after 30 s, and again at doubling intervals.

A later review found in the simulator that the fix brings EM6 back for a worker with one strategy in each lane: the slow site kept the choice, and sent 317 orders in 10 s against about 2,320.
The fix stays, since the old bug silenced every strategy, and took only one that was overloaded.
