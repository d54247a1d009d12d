# A change of the groups that took effect was called refused

**Found by.** The simulator.

**How it showed.** Seed 18024 of `sim --fix` failed: the repeat of a change was refused as overtaken.

**Cause.** The trace shows the policy at the end of a full batch, and a change of leader that lost the next batch, with
the command's ID.

**Fix.** A command's ID shares the batch of its last entry.

**Test.** `CommandBatchTest`.

**Cost.** None.
