# NK12 and NK13: the check missed hidden state, and refused sound lambdas

Found by the tester of the clients, in an attempt on the fix of K4. A `for` loop over a field's arrays and `Arrays.setAll` of lambdas with state
passed (NK12). Changing a new array that the strategy's own lambda returned was refused (NK13).

**Cause.** A copy's or an iterator's elements counted as new. A lambda's result counted as whatever its call was given.

**Fix.** The check follows the elements of shallow copies, and judges a call of an interface by the lambdas that implement it.

**Test.** `HiddenStateTest.stateBehindALambdaIsNotAdmittedThoughALoggedJarStillLoads`, `codeThatKeepsNothingIsAdmitted`.

**Undone.** With the earlier `FieldWrites`, four cases of each test fail: hidden state is admitted, and sound code is refused.

**Cost.** Lambdas of one signature are judged together. The check is still no proof: the manual lists what it misses.
