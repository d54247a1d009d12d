# A corrected split lost the profit of an earlier fraction

**Found by** `BooksOverDaysTest`, in 40 of 3,000 seeds.

**Seen.** A fill from before two splits was busted in the night of the second, which was then corrected. The position was right, and the profit was off by up to a share's worth.

**Cause.** The bust's whole effect on both splits' fractions was remembered as the second's, so the correction took it all back.

**Fix.** Only the last split's part is remembered.

**Test.** `BooksOverDaysTest`, at seed 183 and others.

**Cost.** None.
