# ST11: an emptied archive went unnoticed

Found by a review. An archive was emptied under a running node. No alert came, and `maintenance` let the last copy of every jar go.

**Cause.** The stores listed their files only at a start.

**Fix.** `FileCheck` lists them every 1 to 30 s, and reads 4 MiB back against the hashes each time. What is missing or damaged stops counting, and is fetched again.
[NO12](no12-unread-files.md) makes `maintenance` wait for a whole pass.

**Test.** `SecondCopyScriptsTest.jarThatVanishesOrRotsUnderARunningNodeIsFetchedAgain`.

**Cost.** Up to 4 MiB a second of reading for each store.
