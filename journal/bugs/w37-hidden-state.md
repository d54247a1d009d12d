# W37: the check missed state that was changed by a roundabout way

Found by a review. `long[][] all = {seen}; all[0][0]++` passed the check, and so did a change in a helper's constructor or through
`Arrays.fill`, `orElseGet` or a kept comparator. Such a strategy lost its standby at a restart, or was suspended.

**Cause.** The check traced a value back to the field that it was read from. It lost the trail wherever the value was stored and loaded again, and K4
and NK12 had each added only one more case.

**Fix.** For new code, `LateWrites` follows every object from where it is made, through fields, arrays, lambdas, exceptions and the JDK. It refuses a
change in a callback that can only be to something made during set-up. It replaces the cases that K4 and NK12 added. A jar that is in a log still
loads under the check of its release.

**Test.** `HiddenStateTest.stateThatIsChangedByAnotherWayIsNotAdmitted` (17 of its first 18 cases fail without the fix), `codeThatKeepsNothingIsAdmitted`
and `aTreeOfManyClassesIsFollowedWithinBounds`. The cases of K4, NK12 and NK13 still pass.

**Cost.** Some jars that passed are refused when they are deployed again. Left open: a table that holds a field's array beside new ones. The first
form of the fix refused any change that might be to such an array, and a tester showed (NW1) that this refuses sound code, such as `steps[0] = PRIOR` before
a loop that fills the other rows. Which row is meant depends on values that the check cannot know. That tester's script now exits with 0.

## Rows at constant indexes

The check now keeps a table's rows apart where the index is a constant, so `long[][] both = {seen, new long[1]}; both[0][0]++` is refused. A store at any other index, a sort or a copy
may put a row anywhere. `stateThatIsChangedThroughAPartlyDeepCopyIsNotAdmitted` was marked as failing before, and `aNewRowBesideAFieldsMayBeChanged` guards sound code.

**Open.** A computed index, or any other choice between a field's array and a new one. `stateThatIsChangedAtAComputedIndexIsNotAdmitted` is expected to fail, and `HiddenCounterTest` uses this way in.
Only a test at run time could tell. It was not built: it would fault running strategies that use such an array as harmless scratch space, and looking up an array's identity at each store keeps
the JVM from removing short-lived arrays.

A test at only the stores that `LateWrites` cannot decide was weighed too, and not built. It would make that analysis a rule of replay, with its step limit, which could then never be improved without changing old hashes. No check of bytecode can be exact here, since the index may be any computed value.

To see that, take `rows[f(tick)][0]++`, where row 0 is a field's array and row 1 a new one. The jar keeps state exactly if `f` ever returns 0, and to know that is to decide what any program computes. So a check either admits
some such jar or refuses sound ones. The first form of the fix did the latter, and was undone. [The watch](../hidden-state.md) covers what is admitted.
