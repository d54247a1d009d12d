# EM7: a slow twin never took over from a dead emitter

Found by a review. With the twin's rounds a little further apart than the failure timeout, nothing was sent, not even hedges and cancels. The same worker traded well once it had the right.

**Cause.** A twin had to have renewed without a break, which such a worker never does.

**Fix.** After the holder's full silence it is enough that the twin has been heard on two occasions since the holder's lease ended. Such a twin also replaces a running holder whose orders all expire, if its own would not.

**Test.** `SlowTwinTakeoverTest.twinThatWasSlowBeforeTakesOver`, which failed before on all three seeds.
