# NK23: a Resume dialog that was left open cleared a later fault

Found by the tester of the clients, in an attempt on the fix of DB2. A paused strategy threw while its dialog was open. Confirming it ended the fault
too, which the operator had never seen.

**Cause.** A fault is in no log entry, so the command's basis did not cover it. Only a runaway was compared with what the dialog showed.

**Fix.** A fault counts among a strategy's restraints, and a resume that was given for another restraint is refused if it has not seen the fault.

**Test.** `OvertakenCommandsTest`, in `resumeEndsNoLaterPauseRunawayOrFault`.

**Cost.** None.
