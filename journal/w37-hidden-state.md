# W37: the check missed state that was changed by a roundabout way

Found by the review before this round. `long[][] all = {seen}; all[0][0]++` passed the check, and so did a change in a helper's constructor or through
`Arrays.fill`, `orElseGet` or a kept comparator. Such a strategy lost its standby at a restart, or was suspended.

**Cause.** The check traced a value back to the field that it was read from. It lost the trail wherever the value was stored and loaded again, and K4
and NK12 had each added only one more case.

**Fix.** For new code, `LateWrites` follows every object from where it is made, through fields, arrays, lambdas, exceptions and the JDK. A callback
may change nothing that was made during set-up. It replaces the cases that K4 and NK12 added. A jar that is in a log still loads under the check of
its release.

**Test.** `HiddenStateTest.stateThatIsChangedByAnotherWayIsNotAdmitted`, `codeThatKeepsNothingIsAdmitted` and
`aTreeOfManyClassesIsFollowedWithinBounds`. Run over 285 classes of Commons Math's matrix code, it took under 2 s and objected to nothing.

**Cost.** Some jars that passed are refused when they are deployed again. In a very large program it tells calls apart less finely, to bound its
memory, and may then refuse a sound helper. Left open: a copy of a table that is given one new row passes for a deep copy. Following rows by index
would be needed, and refusing all such copies would refuse the usual way to copy a table.
