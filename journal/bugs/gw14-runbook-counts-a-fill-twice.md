# The runbook doubled a fill

**Found by** a model testing the gateway.

**Seen.** An operator corrected the position and then restarted the login, as told. The restart booked the same fill again.

**Cause.** The runbook and the alert's advice had the steps in the wrong order.

**Fix.** Both say to restart first. The runbook then has the operator wait for the login to open, and reconcile last.

**Test.** `StoppedLoginAdviceTest`.

**Cost.** None.
