# `apply --prune` freed the strategy that it was to retire

**Found by** a model testing the operator's tools in this round.

**How it showed.** A flat strategy and its stopped group were deleted from the file. The strategy bought, could not be retired, and traded on in no group.

**Cause.** `apply` changed the groups first, and retired last.

**Fix.** It retires first. If strategies change too, the groups get the stricter of the old and new limits, and are loosened only afterwards. A group that gains members or a lower limit on its loss gets its new members at once, since a mixture could stop it for a loss that it does not have.

**Test.** `ApplyOrderTest`.

**Cost.** Such a file changes the groups twice, and a pruned strategy ends before its replacement starts.
