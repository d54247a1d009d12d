# A dead order's question made the sites number differently

Found by playing random inputs into release 0.5.0 and this build side by side, to show that the new indexes change nothing at cluster version 4. They agreed in all 80 seeds. But in five, each differed from itself when it restarted from summaries.

**Cause.** An order that the venue never consumed is forgotten, but its question stayed on the agenda, and used up one pulse's turn. No summary has a forgotten order. So a member that had started from one asked its next question a pulse sooner, and could give later messages other numbers than the other site did.

**Fix.** From cluster version 5 the order's tasks go with it. 398 seeds then agreed.

**Test.** `RouterTest.aDeadOrderLeavesNoQuestionThatAMemberWithASummaryWouldLack`.
