# TT4: a pattern missed a strategy between lanes

**Found by** a model testing the operator's tools, before any release.

**Seen.** `pause mk-?` succeeded while `mk-1` changed lanes, and `mk-1` traded at the open.

**Cause.** Between lanes it is listed as `mk-1~0`, and patterns were matched with that.

**Fix.** A pattern is matched with its own name, until its successor is listed. The command then says that it was not done for that strategy.

**Test.** `LaneChangeTest`.

**Cost.** None.
