# NO2: `rollback` went back two upgrades

Found by the tester of the operator's tools. After an upgrade that kept the jar, `rollback` started older code and dropped state. After v1, v2, v1 it
found no earlier code (one part of OP16).

**Cause.** Log nodes guessed from the jars which changes were upgrades and which were rollbacks.

**Fix.** Upgrades and rollbacks are actions of their own in the log. The guess remains for older logs.

**Test.** `RollbackTest.aRollbackUndoesTheLastUpgradeWhateverItsJar`. The first case, the tester's script, now passes.

**Cost.** Three new actions in the log, which `log dump` names.
