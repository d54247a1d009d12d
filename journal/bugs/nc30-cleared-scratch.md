# NC30: a member whose scratch files were deleted stopped at a peer's recovery

Found by the tester of the core. North's log node and the witness both stopped when South's rebooted.

**Cause.** A peer's new generation is written to scratch space, and any failure there but a lack of room stopped the node.

**Fix.** Any failure only gives up the sync counter, so the next start hears both others. A member that recovers after its scratch space was cleared keeps no counter either; that has no test.

**Test.** `BadDiskTest.memberWhoseScratchSpaceFailsOutlivesAPeersRecoveryAndGivesUpItsCounter` fails without the fix.

**Rerun.** The tester's script exits with 0 on real processes, in one run.

**Cost.** None.
