# ST9: a replica known to differ got the right to emit

**Showed:** a move's new replica sent 39 to 53 orders though its hash had not been the agreed one for seconds. Found by a review.

**Cause:** `RecentHashes.confirm` answered "no" both for another hash and for none.

**Fix:** it tells them apart. A replica with another hash stops being ready at once, publishes no more hashes, and is rebuilt from trusted state. A hash that the other site had alone condemns no host.

**Test:** `LoneStateScriptsTest.moveDoesNotHandOrdersToAReplicaThatIsKnownToDiffer`, from the review's case. It fails on the code before the fix, on three seeds of three, and passes.

**Cost:** none in speed. `RebuildScriptsTest.replicaSpoiledInARebuild...` expected the strategy to wait for an operator's `rebuild`; it now requires the cure without one.
