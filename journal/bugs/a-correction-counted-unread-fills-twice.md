# A correction counted a stopped login's fills twice

**Found by** reading. Only a step in the runbook answered it.

**Cause.** A broker's figures hold the fills that wait behind a stopped login. An operator who corrects the books to those figures gets the fills again when the login restarts.

**Fix.** `set-positions` and `adjust` are refused while an order login at that venue is stopped, or is down with orders open. A trade with a price passes in the second case, since a hedge by phone is needed just when a venue is down. A repeat of a known key still gets its answer.

**Not chosen.** Refusing whenever a lane's reports are late would block corrections at every venue for one venue's trouble, and under any overload.

**Test.** The end of `FirmAtTwoVenuesTest`.

**Left.** The desk checks this, and not the log, so a login that stops during the command is missed. Between a login's return and the end of its resend, nothing is refused.
