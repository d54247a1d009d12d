# NO34: both sites were handed over at once

Found by the tester of the operator's tools, in 1 of 2 tries. `handover north` and `handover south`, given together, both stood, against C10. Trading
went on.

**Cause.** Each looked at the twins before either was logged.

**Fix.** A handover looks again once it is logged. If its twin is handed over too, it undoes itself and is refused. A worker of its site that was handed over before stays so (NZ2, which the tester of this fix found by reading; no test covers it).

**Test.** `MaintenanceTest.ofTwoCrossedHandoversOnlyOneThatSucceedsStands`, on real processes. Before the fix, both stood.

**Cost.** Both may be refused. One that is cut short between its two steps stands, and its command exits with 1.
