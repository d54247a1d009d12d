# An uneven split over two accounts left the books a share off (KN11)

**Found by** `AccountsOverDaysTest`. After 3:2, two accounts of 101 shares held 302 at the broker, and 303 in the books.

**Cause.** The books rounded the sum, since a replica learned only from a flatten which profiles share an account.

**Fix.** Fills now keep their accounts. If they explain the whole position, a split closes each account's fraction (`Rule.SPLITS_ROUND_BY_ACCOUNT`), and a correction in the same night reopens them.

`set-positions --split` has its ratio only as two sums. 101 shares that became 152 made an account's 1,010 into 1,520, where the broker had 1,515. An account that is larger than the sum is now scaled only by a plain ratio, of at most 20 old shares. Otherwise `flatten` asks for the accounts.

**Left.** A position that fills do not explain is rounded as a sum. A rounded sum of a few shares can still look like a plain ratio.

**Tests.** `FirmsDaysTest.anUnevenSplitRoundsEachAccountAlsoIfItIsACorrection` and `roundedSumsOfALateSplitScaleNoLargerAccount`.
