# An apply stopped a resumed group again

**Found by.** A model testing the new fixes of groups, on real processes.

**How it showed.** It took the member that had lost out of the group, and also changed a strategy.

**Cause.** While strategies are changed, the group keeps its old members. It already had the sum from which the new
members' loss counts.

**Fix.** That sum goes with the members.

**Test.** `ResumedGroupTest`.

**Cost.** None.
