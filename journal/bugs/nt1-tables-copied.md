# NT1: a table that is only read was copied for each strategy

Found by a tester, in an attempt on the fix of NK11. With a static `double[][]` of 24 MB, 123 of 400 strategies never loaded.

**Cause.** That fix shared only flat arrays that were read in place.

**Fix.** `TableUses` follows rows, and calls of the jar's own methods.

**Test.** `HiddenStateTest.aTableThatIsOnlyReadIsHeldOnce`, and two more cases of `aStrategyNeverSeesAnothersSettings`.

**Undone.** With `SharedStatics` as it was, `aTableThatIsOnlyReadIsHeldOnce` fails.

**Cost.** A table in a list or an object is still copied. The changelog says to move a large one to a data set.
