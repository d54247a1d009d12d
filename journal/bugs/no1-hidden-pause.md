# NO1: a strategy stayed paused while the status said that it trades

Found by the tester of the operator's tools. After a `resume` that failed and a good upgrade, every order was denied with `PAUSED`, and more `resume`s
logged nothing.

**Cause.** Log nodes end a pause at any `resume`. A replica ended it only if the change succeeded.

**Fix.** A replica ends the pause even then, and stays faulted. `resume` also goes on with the code in force, and no longer retries a failed change.

**Test.** `RollbackTest.aResumeThatFailsLeavesNoHiddenPause`. The first case, the tester's script, now passes.

**Cost.** Version 2 of the rules.
