# L8: `vouch` took a disk that was known to be bad

Found by a review. `vouch` was accepted for a disk that the node had found damaged, or old in its last life.

**Cause.** The evidence was soon repaired, or lost with the process.

**Fix.** `DiskVerdict` keeps an empty file on the disk until a recovery ends. While it is there, `vouch` is refused and the status does not ask for it.

**Test.** `BadDiskTest`: `diskThatHasRaisedAnAlarmOfDamageCannotBeVouchedFor` and `diskThatWasProvedOldCannotBeVouchedForAfterAnotherStart`. Both are the
review's cases, and fail before the fix.

**Cost.** Such a member needs both others to answer.
