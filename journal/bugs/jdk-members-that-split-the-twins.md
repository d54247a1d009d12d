# The jar check admitted members that split the twins (CR2, CR3)

**Found by** a model testing the core. `Math.copySign` showed the sign of a NaN, which changed once the JVM had compiled the strategy. `Math.clamp`, in a jar built on JDK 25 with `-target 17`, faulted only the twin on Java 17.

**Cause.** The check admitted all members of some classes by a pattern.

**Fix.** `UnportableJdk` refuses `Math.copySign`, the members that Java 18 to 25 have added to those classes, and any member that the checking JVM lacks. The list comes from comparing `javap` of 17 and 25. It binds only new code, since a jar that a log names must still load. A list of all that Java 17 has would also cover later releases, but has thousands of lines, and the worker on the older JVM refuses those members anyway.

**Tests.** `StrategyCodeTest.theSignOfANanIsRefusedOnlyInNewCode` and `aMemberThatJava17LacksIsRefused`.
