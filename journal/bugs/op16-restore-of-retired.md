# OP16: `restore` refused a retired strategy's positions

Found by a review. A strategy retired with `--keep-positions` is in the venue's file, and `restore` refused that row. Without it
the firm's exposure was wrong.

**Cause.** The copy's retired strategies were passed over, since they have no code to deploy.

**Fix.** Each one that holds shares starts with code that does nothing, and is retired at once.

**Test.** `RestoreTest.aRetiredStrategyKeepsItsPositions`.

**Cost.** None.
