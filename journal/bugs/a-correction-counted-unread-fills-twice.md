# A correction counted a stopped login's fills twice

**Found by** reading. Only a step in the runbook answered it.

**Cause.** A broker's figures hold the fills that wait behind a stopped login. An operator who corrects the books to those figures gets the fills again when the login restarts.

**Fix.** `set-positions` and `adjust` are refused while an order login at that venue is stopped, or is down with orders open. A trade with a price passes in the second case, since a hedge by phone is needed just when a venue is down. A repeat of a known key still gets its answer.

**Not chosen.** Refusing whenever a lane's reports are late would block corrections at every venue for one venue's trouble, and under any overload.

## RK3, KN2: at a silent or resending login

**Found by** a model checking clients' records against the promises. With the way to the venue cut and the sockets open, `adjust` to the broker's figure passed. The fill came later, and the books had 80 shares against the venue's 40.

**Cause.** The check listed the stages that refuse, and passed all else: a silent login, one that was cut a moment ago, one with a gap in its messages, and a gateway that did not answer.

**Fix.** The check asks for proof. The gateway's status says up to when each login is read, and a correction waits up to 5 s until that has passed the moment of the command. Waiting alone would not do, since the operator's figure may hold a fill that arrives meanwhile. So the correction is also refused if a login was over 2 s behind, and any report came during the wait.

**Cost.** A correction at a FIX venue takes up to half a second more. It is now refused too while a login that has had fills is down with no orders, since a bust may wait there. The status has a new field from cluster version 6. Before `cluster finalize`, a login with orders must only be open.

**Test.** `UnreadFillsTest`, and the end of `FirmAtTwoVenuesTest`.
