# NY20: a strategy that compared comparators with `==` traded the other way

Found by the tester of [NW4's fix](nw4-calls-that-outlast-the-budget.md), which caused it. `order == Comparator.naturalOrder()` had become false, also in logs of earlier releases.

**Cause.** Each comparator or function from the JDK got a new wrapper that counts its depth.

**Fix.** The JDK's two constant orders have one wrapper each, and an order that is reversed twice gets its own back. A function that holds no other, such as an identity, is not wrapped.

**Test.** `BudgetsTest.composedFunctionsAnswerAsTheJdksDo`, under both versions of the rules.

**Cost.** None.
