# OP12: a restored strategy heard `onReconfigure`

Found by a review. One that starts over there lost the state that had just been restored.

**Cause.** The saved state is a data set, and an ordinary change detached it.

**Fix.** A change that only detaches the saved state calls no hook.

**Test.** `RestoreTest.strategyGoesOnWithItsStateAndTheVenuesPositions`, whose strategy now starts over in that hook. The first case,
`restore-reconfigures.sh`, now passes.

**Undone.** With the hook called on detaching, the test fails: the strategy never trades on from its state.

**Cost.** Version 2 of the rules.
