# K2: patterns that read nothing, and texts that multiply, escaped the budgets

Found by a tester's attempt on the first fix, and by reading. `"".matches("(?:a?|b?)".repeat(50) + "c")` held its lane for good. `text.replace("a",
text)`, `repeat`, `join` and `indent` could make gigabytes before they were charged, and a reference such as `String::concat` was never charged.

**Cause.** A pattern was charged only when it read a character. A text was charged after it was made. A method reference has no instruction at which
to charge.

**Fix.** A pattern first runs on trial, with a probe before each branch's end and each anchor (`TrialMatch`). The result still comes from the pattern
as written. A text's size is worked out before it is made (`ChargedStrings`). References that allocate go through a charged method. All of it starts
at version 2 of the rules.

**Test.** `BudgetsTest.aRunawayIsStoppedInsideALibraryToo`, `textsComeOutAsTheJdkMakesThem` and `anOlderLogIsNotChargedForWhatAReferenceMakes`.

**Cost.** A pattern runs twice. The first form of the fix compiled it once for each probe, which a tester showed would fault a sound list of 500 names.

Calls that still outlasted their charge are in [NW4](nw4-calls-that-outlast-the-budget.md).
