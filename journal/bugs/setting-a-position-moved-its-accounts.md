# Setting a position moved its accounts

**Found by** a model testing the fixes of the books, before any release.

**Seen.** After `set-positions` or a restore with the same quantity, a flatten sold all in one of two accounts.

**Cause.** They dropped each profile on the other side, also a route that shared its account.

**Fix.** A position that the fills explain keeps them all.

**Test.** `ManualTest.settingThePositionThatTheFillsExplainKeepsItsAccounts`.

**Cost.** With any other quantity, the accounts remain a guess.
