# NO34: both sites were handed over at once

Found by the tester of the operator's tools, in 1 of 2 tries. `handover north` and `handover south`, given together, both stood, against C10. Trading
went on.

**Cause.** Each looked at the twins before either was logged.

**Fix.** A lane's leader takes one command at a time, and refuses a handover whose twin is handed over or in maintenance. The desk asks lane 0 first, so no other lane logs the loser.

**Withdrawn.** At first the desk logged the handover, looked again, and undid it. Both could be refused, one that was cut short stood, and the undoing ended older handovers too (NZ2).

**Test.** `CrossedHandoversTest` fails without the leader's check. `MaintenanceTest.ofTwoCrossedHandoversOnlyOneThatSucceedsStands` runs the race on real processes.

**Cost.** The lanes are asked in turn, so one that cannot commit keeps the handover from those after it. The command failed then before, too.
