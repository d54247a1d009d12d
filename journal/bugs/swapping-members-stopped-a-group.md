# Swapping members stopped a group

**Found by** a model testing the fixes of the books, before any release.

**Seen.** The old and the new members were each 1,000 ahead. Together they had lost 8,000, and `apply` stopped the group.

**Cause.** A fix bound both sets meanwhile, under the sum of their limits. A common member's gain counts only once there.

**Fix.** That fix was undone for groups that limit the loss, which freed their leavers early again (SWAP). Now the old group stands beside the new one until the strategies are changed, so each set is held to its own limit. Changing the leavers first would not do: one that joins another group would then run its new code outside that one.

**Test.** `TighteningTest`.

**Cost.** One more group meanwhile, which counts towards the cluster's most. An `apply` that is cut off leaves it until that is repeated.
