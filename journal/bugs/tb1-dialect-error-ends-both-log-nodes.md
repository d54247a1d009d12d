# A dialect's Error ended both log nodes

**Found by** a model testing the connectors.

**Seen.** A dialect threw an AssertionError on one report. Each site's node exited in turn.

**Cause.** Only runtime exceptions and linkage errors were caught.

**Fix.** Whatever a dialect throws stops its login, with the cause.

**Test.** `FailingDialectTest`.

**Cost.** None.
