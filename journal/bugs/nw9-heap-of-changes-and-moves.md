# NW9: changes and moves could overfill a worker's heap together

What NK25's fix left. Each change of a command was judged alone, and at one site. A move was not judged. A replica could then be left with no memory to load.

**Fix.** `HeapWeight` estimates what a strategy's fields take. A dry run reports the growth, and before a move an old worker weighs the strategy. The command adds these up by worker, and asks both sites whether that fits 80% of the heap.
Holding each trial instance, as for new strategies, would count the old and the new code both, and so refuse an upgrade of a fleet that fills half of the heap.

The tester of this fix found that `subscribe --add` was not judged, though `declare` may size fields by the symbols (NZ1). It is now.

**Test.** `WorkersMemoryTest.changesAndMovesThatDoNotFitAHeapTogetherAreRefused`, on real processes. It fails without the check.

**Cost.** Three new messages in wire version 3. The weight is an estimate: it leaves out the digits of big numbers and, for a move, the tables that a class shares. A strategy that no replica can weigh moves unjudged, since it must be able to leave dead workers.
