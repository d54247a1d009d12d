# A group's flatten and `apply` overlooked a strategy between lanes

**Found by** a model reading the operator's tools, as leads beside TT4.

**Seen.** `flatten GROUP` said nothing of a member that was changing lanes, and left it out. `apply` took such a strategy for a new one, and `--prune` for one that the file did not list.

**Cause.** Both went by its listed name, such as `mover~1`.

**Fix.** Both go by its own name. The flatten says that it is not known to be flat, and `apply` that it is between lanes.

**Test.** `LaneChangeTest.aDeskFinishesAMove`.

**Cost.** None.
