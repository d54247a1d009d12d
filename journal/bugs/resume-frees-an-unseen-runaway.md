# A resume of several strategies freed a runaway that nobody had seen

**Found by** a model reading the operator's tools in this round.

**How it showed.** It was not run. A runaway that was seen in one strategy would count as seen in all that the command named.

**Cause.** They shared one list of restraints.

**Fix.** The list also names each runaway's or fault's strategy.

**Test.** `OvertakenCommandsTest`.

**Cost.** None.
