# The lab took the venue's record too early

**Seen.** Once, in an overloaded FIX run that ended early because a log node stopped, the log held an intent as accepted that the
venue's record lacked, and 62 positions differed. The run was not kept.

**Cause.** At the end the lab asked the replicas, then had the venue write its record, and then asked the log for its end. A cluster
that has settled does nothing in between. One that has not settled trades on, so each order accepted while the record was written
was in the log and not in the record.

**Shown.** `FixLabTest.runThatEndsWhileOrdersFlowHasEachAcceptedIntentInTheVenuesRecord` kills the witness behind the lab's back,
at 400 orders a second. Without the fix, accepted intents were missing from `exchange.csv` at the first try. That explains the
sighting, but cannot prove that the lost run had no second cause.

**Fix.** The lab stops the venue first, then asks the log, and only then has the record written. Taking the record after the log,
without the stop, would swap the fault for its opposite: orders at the venue that the log's end does not cover.

**Left.** In a run that has not settled, the replicas' positions are older than the venue's, so P8 can still break there. The
simulated exchange is not stopped, and has the same race in such a run. Such a run fails anyway, and says that it did not settle.
