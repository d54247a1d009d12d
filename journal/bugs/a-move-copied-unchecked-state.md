# A move copied state that no twin had checked

Found by seed 1317, whose story had changed with the code. North's replica went wrong while South was away, and was trusted alone. South came back during a move. The move's new replica then fetched North's wrong state,
and said that the log to check it was gone. The log was there.

**Cause.** While both hosts run, a move starts only from a snapshot that was taken after it began. The loader found no such snapshot that both had checked, and turned to lone state as it does when the log is lost.

**Fix.** While both hosts run, it waits for a snapshot on which they agree.

**Test.** `LoneStateScriptsTest.moveDoesNotCopyLoneStateWhileBothHostsRun`. Nine of ten timings failed before the fix, and none after. CI keeps three.
