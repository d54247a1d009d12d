# COPY: a change that copied a large state let intents expire

Found by a review, as a weakened promise. Both twins stood still at the change for about a second a GiB.

**Cause.** The whole state was copied before the next entry was applied. Letting one twin trade meanwhile is no way out: every order after the change must come from the new state.

**Fix.** The new memory is used at once. `Backfill` fills each 4 KiB page from the old memory on first use, and a background thread fills the rest. The hash is a sum, so the pages'
shares can come in any order. Until all have, the replica publishes no hash and takes no snapshot. A dry run copies only the pages that it touches.

That alone still let 1,242 intents expire over three changes of 2 GB, on a machine under a load of over 100. A strategy that writes at random meets each fresh huge page itself, which is the likely cause.
So a command now has both workers make the new memory resident before it logs a change that copies 32 MiB or more, one such change at a time for each lane of a worker.

**Test.** `BackfillTest`, and `ChangeScriptsTest.changeThatCopiesALargeStateCancelsNothing`, which holds the copy for 2 s. It fails if the copy is finished first.

**Rerun.** Inconclusive. Three changes of a 2 GB strategy on real processes let 638 intents expire before the fix, and 342 with it; the last of those three let none.
The machine's load was over 100 on 32 cores, and emitters changed in both runs. It has not been run on a quiet machine.

**Cost.** One more test of a field for each access. The twins are not compared during the copy.

**Not covered.** Both twins still wait for `onUpgrade`, for a map whose capacity shrinks (see [slow changes](../slow-changes.md)), and behind another strategy's start in their lane.
`changeThatTakesLongToMakeCancelsNothing` is expected to fail. A replica that replays an old change has no memory ready, and takes the page faults.
