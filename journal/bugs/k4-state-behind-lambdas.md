# K4: state in a lambda's captured array passed the check

Found by a review. One restart suspended such a strategy for good. `catch (Throwable)` could hide an error of the machine.

**Cause.** `FieldWrites` followed fields and arguments, but not a lambda that is stored.

**Fix.** For new code the check follows lambdas: one that changes an object may not be stored during set-up, and one that changes its argument taints
what it is called with. A worker applies this at each deployment and upgrade. A jar that is in a log still loads under the old check. A handler that
catches a `VirtualMachineError` no longer hides it.

**Test.** `HiddenStateTest.stateBehindALambdaIsNotAdmittedThoughALoggedJarStillLoads`, `aHandlerCannotHideAnErrorOfTheMachine`. The first case,
`k4-captured-array.sh`, now passes.

**Cost.** Some jars that passed are refused when they are deployed again.
