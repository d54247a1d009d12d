# A flatten under a cancel's key said "is flat"

**Found by** a model testing the firm's book.

**How it showed.** An operator gave `cancel` and then `flatten` with one key. Nothing was closed, and the command exited with 0.

**Cause.** The lane kept no key of a cancel, so it logged the flatten. The replica knew the key and skipped it. Only single requests compared the digest of the result with their own.

**Fix.** The one method that awaits a result compares the digest, for every action. From cluster version 4 the lane also remembers cancels, and refuses the flatten before its pause is logged.

**Test.** `RepeatedRequestsTest.aFlattenDoesNotTakeOverACancelsKeyOrAnswer`.

**Cost.** A lane's summary can hold 16,384 more keys.
