# TM2: shares that no fill explains had no account

**Found by** a model testing the fixes of the books.

**Seen.** After `set-positions`, or a restore from an old snapshot, `flatten` closed shares in the usual account that lay in a profile's, and said "is flat".

**Cause.** Neither the command nor the venue's file names an account, so the books guessed. Two firms can give the same input and hold the shares in different accounts, so no guess is always right.

**Fix.** If a strategy has several accounts at a venue, a flatten closes only what an account holds wherever the unexplained shares lie. It names what is left, and `--account` lets the operator say where that is. The statement gives what the broker shows, not a difference, and counts only for a position in doubt, so a repeat trades nothing. A restore no longer takes accounts from the snapshot: shares may have changed accounts since, even if their sum is the same.

**Test.** `ManualTest.sharesThatWereSetAreClosedWhereTheyLie`, which was marked, the case after it, and `OwnAccountsTest`. On real processes, a restored 600 in two accounts was left alone, and then closed in both.

**Cost.** Such a strategy needs a second `flatten` after a restore, an adjustment, or a setting that changed its position. With one account nothing changes.
