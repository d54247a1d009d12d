# NW4: calls of the JDK that outlasted the budget

Found by the tester of K2's fix. A loop of `equalsIgnoreCase` on 200 KB, one `contains` of 1 MB in 2 MB, a huge `MathContext`, `nextProbablePrime` and a repeated `{0,1}` each held their lane with no end.

**Cause.** Comparisons were free. A search was charged by the sum of its lengths, a number only by its present size, and a pattern's counts had no probe. Each pattern was compiled three times a call, for a charge of a few units.

**Fix.** `WorkPrices` has a price for each kind of call. A search for a long word is charged at each place where its first 16 characters fit. `ProbedPattern` probes after each count, and keeps compiled patterns.
All of it starts at version 2 of the rules.

**Test.** `BudgetsTest.aCallIsChargedForAllThatItMayDo` and `aSearchThatComparesEveryPlaceIsStopped` fail without the fix. `ordinaryUseOfThoseCallsIsAffordable` guards the other side.
`ProbedPatternTest` compares the matches of over 10,000 random patterns with and without probes.

**Rerun.** All 15 of the tester's callbacks now fault. Its script still exits with 1: a loop of `split` takes 1.7 s more CPU than a plain loop, and it allows 1.5 s. With the optimizing compiler off, the difference is 0.1 s.

**Cost.** `equals` and `compareTo` look the meter up. A search for a prime of 1,024 bits passes the default budget.

## Texts inside other values, and chains of functions

Long texts inside lists, arrays and records were charged as one element each. Functions that the JDK composes, and references such as `f::apply`, called each other with no count and no limit on depth.
A long chain could overflow the stack at one site only.

**Fix.** A comparison is charged for the long texts in its lists, optionals, arrays, records and keys, and each level of a nested list counts as a nested call. `ChargedReferences` puts a counting method
behind each reference to an interface's method, and turns each function that the JDK composes into such a reference. A comparator gets a `ChargedComparator` instead: review showed that
a plain reference would break `nullsFirst(a).thenComparing(b)` for two nulls, in old logs too. Logs under version 1 of the rules are charged for none of it.

**Test.** `longTextsInAListAreChargedForToo` and `aChainOfTheJdksOwnFunctionsEndsAlikeWhateverStackIsLeft` were marked as failing before. `anyChainThroughTheJdkIsHeldToTheDepth` and
`longTextsAreChargedForWhereverTheyLie` cover the other ways, and `composedFunctionsAnswerAsTheJdksDo` guards the results.

**Cost.** A chain of over 200 composed functions faults. A record's `equals` is charged for all its lists and long texts, even if an earlier component differs.
