# NK11: strategies still shared a static table

Found by the tester of the clients, in an attempt on the fix of K1. A shallow `clone` or a `for` loop over a static list hid the write, and a strategy
with `size=1` sent orders of 500.

**Cause.** A class was shared unless the analysis saw a write, and it loses track of arrays in many ways.

**Fix.** The burden is reversed. A class is shared only if each static field holds a constant, or an array that is only ever read.

**Test.** `HiddenStateTest.aStrategyNeverSeesAnothersSettings`.

**Undone.** With the earlier analysis, six cases of that test fail.

**Cost.** More classes are loaded and compiled once for each strategy. This was not measured; the examples are still shared.
