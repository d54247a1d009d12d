# G1, ST5: jars filled the workers' heaps

Found by a review. 31 jars of 7.7 MB, or 55 of 4 MB, stopped both workers.

**Cause.** The heap was fixed at 752 MB, and held every jar twice: packed, and as all its classes.

**Fix.** A jar's bytes lie off the heap, and go once its strategies are loaded. Only the classes that a strategy reaches are kept. A lane fetches four jars at a time. The heap may grow to a
sixteenth of the machine's memory.

**Test.** `StrategyCodeTest.librariesThatAStrategyDoesNotReachAreNotKept` and `FetchingTest.fewJarsAreAskedForAtOnceAndEachInTurn`, which fail with either step taken out.

**Rerun.** `g1-jars-fill-the-heap.sh` and `many-jars-fill-the-heap.sh` exit with 0.

One run had 400 strategies, each with its own jar of 4.05 MB, on four workers a site with heaps held to 752 MB. The market was light, and the machine busy with other work. One `apply` took 156 s, and all 400 traded.
South's four workers were then killed, and every standby was ready 36 s later. The one that was measured kept 84 MB of its heap, and a log node 27 MB.

**Cost.** A second class of a jar that was let go has the jar fetched again.
