# Orders that answered missed reports had a wrong cause

**Found by** a model testing the core.

**How it showed.** Exports put them down to a tick or a command.

**Cause.** They took the cause of the entry at which the report was told.

**Fix.** Their cause is `report`, and `explain` says that it was heard late.

**Test.** `FaultTest`.

**Cost.** None. It needs cluster version 4.
