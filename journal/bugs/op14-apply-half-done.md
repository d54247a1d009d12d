# OP14: an entry that was too large left `apply` partly done

Found by a review. The first entry was deployed although the last was refused.

**Cause.** Only the leader checked the lane's room, one command at a time.

**Fix.** The desk asks each leader what its lane holds, and checks all steps with the same `LaneRoom` before it logs any.

**Test.** `FleetTest.mistakesAreRefusedWholeHoweverAFileNamesItsJar`. The first case, `apply-too-large.sh`, now passes.

**Cost.** Two messages in wire version 3. Another operator can still take the room between the check and the commit; the command then says that some
steps may be done.
