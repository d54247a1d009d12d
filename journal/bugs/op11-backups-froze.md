# OP11: snapshots stopped while the twin was down

**Showed:** with South down, `snapshot north` exited with 0, and a backup held the state of the moment when South died. Found by a review.

**Cause:** no slot was rewritten until the newer snapshot was trusted, which takes a twin.

**Fix:** once the replicas have not been compared for 40 s, or for 2 s if an operator asks, the untrusted slot is rewritten. The trusted one stays, and so does the untrusted one if no log runs on from the trusted.

**Tests:** `SnapshotsTest.goesOnSavingWithNoTwinAndKeepsTheTrustedOne` and `snapshotThatIsDueWaitsForATwinThatLagsButNotForEver`. `backup-frozen.sh` exits with 0.

**Cost:** a crash or a backup in the middle of such a rewrite has only the old trusted snapshot. A third slot would avoid that, for half as much disk again.
