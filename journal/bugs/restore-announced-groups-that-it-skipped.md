# `restore` announced groups that it did not bring back

**Found by** a model reading the operator's tools, as a lead.

**Seen.** With every strategy deployed already, it printed "Group firm comes back" and left the groups alone.

**Cause.** The line did not depend on whether there was anything to restore.

**Fix.** It then says that the groups are left as they are. They are left on purpose: a repeat must not bring back a group that was removed since.
A dry run still lists them, since it also checks a backup against the cluster that made it.

**Test.** `RestoreTest.strategyGoesOnWithItsStateAndTheVenuesPositions`.

**Cost.** None.
