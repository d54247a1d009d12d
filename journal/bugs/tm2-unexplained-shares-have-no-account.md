# TM2: shares that no fill explains have no account (open)

**Found by** a model testing the fixes of the books.

**Seen.** After `set-positions`, or a restore from an old snapshot, `flatten` closed shares in the usual account that lay in a profile's.

**Cause.** Neither the command nor the venue's file names an account, so the books guess.

**Fix.** None was attempted. Two firms can give the same input and hold the shares in different accounts, so no guess is always right. The operator needs a way to name the account. A restore could also count the fills that its trail has after the snapshot.

**Test.** `ManualTest.sharesThatWereSetAreClosedWhereTheyLie`, which is marked. A fix must have it name the account.
