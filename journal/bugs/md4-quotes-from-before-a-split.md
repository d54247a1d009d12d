# An open restated quotes from before a split

**Found by** a model testing market data, on real processes.

**Seen.** A firm's own feed stayed connected over a 4:1 split. The open restated the old bid and ask, and a false loss of 30,004 stopped the group.

**Cause.** The handler passed the day's splits on to the lanes, and ignored them itself. Its quotes had no times, so it could not have told old from new.

**Fix.** Each kept quote has its time. Wherever quotes are restated, at an open, at a rejoin or after a gap, those from before a split of their symbol are empty. For ITCH that means unchanged since the close, since its books show what rests now. For any other source it means before the open. A quote that such a source gives later under an earlier time, as from a cache, is empty too.

**Options.** Converting them would show prices that nobody has quoted. A firm's feed may quote the old shares after hours and the new ones before the open, and nothing says when it changed. Guessing by the nearer price fails for small splits.

**Cost.** A quote that a firm's feed gave in new shares before the open is empty until it next changes.

**Tests.** `TickRecorderTest.noQuoteFromBeforeASplitIsRestatedAtAnOpenOrARejoin` and `SessionsTest.anOpenAfterASplitRestatesOnlyTheQuotesThatHaveChangedSinceTheClose`.
