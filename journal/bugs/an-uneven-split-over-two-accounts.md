# An uneven split over two accounts left the books a share off (KN11)

**Found by** `AccountsOverDaysTest`. After 3:2, two accounts of 101 shares held 302 at the broker, and 303 in the books.

**Cause.** The books rounded the sum, since a replica learned only from a flatten which profiles share an account.

**Fix.** Fills now keep their accounts. If they explain the whole position, a split closes each account's fraction (`Rule.SPLITS_ROUND_BY_ACCOUNT`), and a correction in the same night reopens them.

**Left.** A position that fills do not explain is rounded as a sum. `set-positions --split` still has its ratio only as two rounded sums.

**Test.** `FirmsDaysTest.anUnevenSplitRoundsEachAccountAlsoIfItIsACorrection`.
