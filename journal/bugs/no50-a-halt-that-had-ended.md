# NO50: `explain` named a halt that had ended

Found by the tester of the operator's tools, on real processes. A halt of all was lifted by its ID while one strategy had another halt. `explain` then said that it stood over the orders of a strategy deployed later.

**Cause.** Such a lifting logs `EndHalts`, and a `Lift` only for each strategy that it frees. `DayIndex` read only the latter.

**Fix.** It reads both. Like the lane, it lets a halt replace an earlier one in the same words.

**Test.** `DayIndexTest`.

**Cost.** None. Of more than eight halts that stood at once, the lane ends the oldest under a shared ID, which `explain` does not know.

[A later design](../naming-what-was-seen.md) closes what this left.
