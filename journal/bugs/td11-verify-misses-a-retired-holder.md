# Log verify passed a backup without a retired strategy's snapshots

**Found by** a model testing the operator's tools.

**How it showed.** `restore` then refused the position that the venue listed for that strategy.

**Cause.** Only strategies that were not retired needed a snapshot.

**Fix.** Retired ones do too.

**Test.** `RestoredIdentityTest.aLiftedHaltStaysLiftedAndALostTrailFreesNobody`.

**Cost.** Nothing.
