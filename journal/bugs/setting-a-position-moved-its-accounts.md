# Setting a position moved its accounts

**Found by** a model testing the fixes of the books, before any release.

**Seen.** After `set-positions` or a restore with the same quantity, a flatten sold all in one of two accounts.

**Cause.** They dropped each profile on the other side, also a route that shared its account.

**Fix.** `set-positions` keeps them all, unless it leaves nothing. A restore kept them if they added up to its quantity, until [TM2](tm2-unexplained-shares-have-no-account.md).

**Test.** `ManualTest.settingAPositionKeepsItsAccounts`.

**Cost.** After a restore with fills that its snapshot lacks, the accounts remain a guess, since the venue's file names none.
