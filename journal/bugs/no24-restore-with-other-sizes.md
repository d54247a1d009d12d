# NO24: `restore` scrambled a state after a change of tick size

Found by the tester of the operator's tools. A strategy sized an array by the tick size, which then changed in the market. After a restore, each word behind that array belonged to another variable.

**Cause.** The state travels as raw words. The restored deployment took the new market's sizes, so its code declared another layout.

**Fix.** A restored strategy starts with its saved tick and lot sizes, and keeps them when its saved state is detached. Its next change moves the state by name, as in the old cluster.
A saved state is also marked with those sizes, and is refused under others.

**Test.** `RestoreTest.stateKeepsItsLayoutThoughTheTickSizeHasChanged`.

**Cost.** None.
