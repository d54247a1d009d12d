# NW5: a pattern or a prime could part the twins

A lead from reading the code. The JDK recurses for each turn of a group, so `(a|b)*` on a few thousand characters overflows the stack. Where it does depends on what the JVM has compiled, so one twin could fault while the other went on.
`isProbablePrime(1)` likewise: it draws random numbers, and called 2,701 a prime on some calls.

**Fix.** `TrialMatch` counts the questions that one match asks of its text, which bound its depth. Up to 500 it runs in place. Beyond that it runs again on a thread whose stack holds 250,000, and beyond that the strategy is faulted at both sites.
A test of a prime gets a certainty of at least 100. Both start at version 2 of the rules.

**Test.** `BudgetsTest.aPatternEndsAlikeWhateverStackIsLeft` runs one strategy on two sizes of stack, and `aPrimeIsNeverToldByChance` asks 500 times. Both fail without the fix.

**Cost.** A pattern of over 500 characters, or a long match of a repeated group, starts a thread.
