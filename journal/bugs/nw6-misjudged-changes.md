# NW6 to NW8, NK31, NK33: ways in which a command misjudged a change

The NW rows were leads from reading the code. The tester of clients found NK31 and NK33.

| ID | What happened | Fix | Test |
|---|---|---|---|
| NW6 | An API deployment with `origin` was neither checked nor tried, so it traded on the default of a misspelt parameter. | It is tried like any other, and one with a saved state must start from that. Only `origin.untried`, which `restore` sets for a strategy that has no state, skips the trial. | `FleetTest.aDeploymentWithFirstPositionsIsTriedLikeAnyOther` |
| NK33 | Commands asked a replica for the code in force only if their survey showed a fault. With no replica loaded, `fleet` printed code that had failed, and a change started from it. | The log node says whether an intent has proven the last change. If none has, a replica is asked. With no answer, `fleet` and `apply` say `INCOMPLETE`, and no change is made. | `RollbackTest.aChangeThatMayHaveFailedIsNotTakenAsMadeWhileNoReplicaRuns` |
| NW7 | A dry run went to the standby even if that was far behind, or had yet to make the change before. | It goes to a replica that is past the last change, and to an old one last. | `RehearsalTest`, on scripted nodes |
| NW8 | An `upgrade` or a `rollback` that kept the jar, and mended a parameter or a limit, left the strategy faulted. | Both end a fault, from version 2 of the rules. | `RollbackTest.anUpgradeOrARollbackEndsAFaultThoughItKeepsTheJar` |
| NK31 | `rollback` was refused if the earlier code had run with a parameter that it no longer read, and that was unset since. | A rollback's parameters are excused, unless the request adds its own. | `RollbackTest.aRollbackBringsBackAParameterThatItsCodeNoLongerRead` |

Each test fails with its fix taken out. All but `RehearsalTest` run on real processes. The scripts of NK31 and NK33 exit with 0.

An `upgrade` that changes nothing still leaves a fault, says so, and exits with 1. A command is repeated to finish its job, and must not then restart code that has just faulted.

**Cost.** Each dry run first asks both replicas where they are, and holds up the emitter if the standby is behind. A restored strategy is started once more, at one worker.
