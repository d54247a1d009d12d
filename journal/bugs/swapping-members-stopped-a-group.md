# Swapping members stopped a group

**Found by** a model testing the fixes of the books, before any release.

**Seen.** The old and the new members were each 1,000 ahead. Together they had lost 8,000, and `apply` stopped the group.

**Cause.** A fix bound both sets meanwhile, under the sum of their limits. A common member's gain counts only once there.

**Fix.** That fix is undone for groups that limit the loss. So their leavers are freed early again, which stays open as SWAP.

**Test.** `TighteningTest`.

**Cost.** As said.
