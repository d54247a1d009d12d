# OP7: a fleet entry that named its jar by hash was never tried

Found by a review. It traded on the default of a misspelt parameter, and `apply` exited with 0.

**Cause.** Only the command tried new strategies, and only with files on its own disk.

**Fix.** A worker starts every new strategy on trial before it is logged, which covers the API too. Restored strategies are tried by `restore` itself,
since they may hold parameters that an upgrade stopped reading.

**Test.** `FleetTest.mistakesAreRefusedWholeHoweverAFileNamesItsJar`. The first case, `apply-by-hash-untried.sh`, now passes.

**Cost.** One more start of each new strategy, at one worker. `Prepare` has a new field in wire version 3. A deployment needs one of its workers in
reach.
