# FX12: a stranger's fill stopped the drop copies

**Found by** a model testing the gateway.

**Seen.** A trader's fill in a symbol that is not listed stopped both drop copies, also after `login restart`.

**Cause.** Its price had no scale to be read in, and a report that cannot be read stops its login. That is right only for an order login, whose reports the books need.

**Fix.** No report stops a drop copy for being unreadable. Of one that may be a trade, the names are logged. It counts as matched if the books have that fill, and otherwise the alert names it and its flaw.

**Test.** `DropCopyTest.aStrangersTradeThatCannotBeReadStopsNothing`.
