# LH1: `LogHeld` said "no time is left" after a restart

Seen once on real processes, just after both workers had restarted. A script then showed it in two seeds of three.

**Cause.** A worker starts from its newest snapshot, which may not be trusted yet. It reported what it held at once, while the older, trusted one was still unread.
So the log said that it had no trusted snapshot, and needed the log from the strategy's deployment on. The report was put right once the other slot had been read.

**Fix.** A worker reports that it holds no trusted snapshot only after it has read both slots. Until then the log keeps its last word.

**Test.** `RetentionScriptsTest.workersThatRestartDisownNoTrustedSnapshotBeforeTheyHaveReadIt`, which failed before the fix.

**Cost.** A worker with no trusted snapshot reports later, by the time that a slot takes to read.
