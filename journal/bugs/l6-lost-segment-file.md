# L6: a lost segment file let uncommitted batches through

Found by a review. With one segment file missing, workers were fed batches that had never committed.

**Cause.** A segment can end in batches that a later leader overrode, and only the next file's name says so.

**Fix.** `BatchCursor` checks the chain of terms. Before a gap in the serials, `LostSegments` cuts off every batch that nothing shows to be in the log,
and a peer's copy replaces them.

**Test.** `BadDiskTest.entriesThatWereOverriddenAreNotServedWhenTheFileThatOverrodeThemIsLost`, which is the review's case and fails before the fix.

**Cost.** A start that finds such a gap reads the segment before it.
