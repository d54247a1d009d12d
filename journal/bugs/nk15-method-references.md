# NK15: a method reference to a library was not charged

Found by the tester of the clients, in an attempt on the fix of K2. A loop round `orders::forEach` hung the lane at both sites. The same tester read
that `indexOf(c, from)` was charged the whole text each time, so parsing a long parameter could fault.

**Cause.** Charges are written at call instructions, and a reference has none.

**Fix.** Each such reference now points at a small method that is charged. `indexOf` costs what it passes. A regular expression costs each look at its text, since it can backtrack without end.

**Test.** `BudgetsTest.aRunawayIsStoppedInsideALibraryToo`, `codeThatKeepsNothingIsAdmitted`.

**Undone.** With references left uncharged, three cases of `aRunawayIsStoppedInsideALibraryToo` fail. The price of `indexOf` was not undone.

**Cost.** One more frame in such calls.
