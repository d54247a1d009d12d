# An order that its cancel had missed rested unseen

**Found by** a model reading the gateway, and by a model testing the connectors.

**Seen.** A broker called a pending order unknown, and accepted it just after. The books ended it 2 s later.

**Cause.** No report but the answer to a replace stopped that wait, and that one dropped the cancel.

**Fix.** From version 4 any report that shows it resting has it cancelled again.

**Test.** `CancelDutyTest.anOrderThatTurnsUpJustAfterItsCancelMissedItIsCancelledAgain` and the next.

**Cost.** None.
