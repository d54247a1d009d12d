# ST10: a rebuild without twice the memory never ended

Found by a review. The strategy stayed suspended, with "there is no memory for it".

**Cause.** The former replica was freed only once the new one had come as far.

**Fix.** A rebuild that has found its start, and lacks only memory, frees the former replica first.

**Test.** `WrongStateTest.rebuildThatLacksMemoryForTwoGivesUpTheFormerReplica`, which fails without that step.

**Rerun.** `rebuild-lacks-memory.sh` exits with 0.

**Cost.** Such a rebuild can no longer fall back on the former replica, if the log behind its start goes meanwhile.
