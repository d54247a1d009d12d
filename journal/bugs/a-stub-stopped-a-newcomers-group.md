# A stub stopped a newcomer's group

**Found by** a model testing the fixes of the books, before any release.

**Seen.** A strategy that was deployed under a stub bid bought at the offer, and its group stopped.

**Cause.** The stub was its first tick, and so its mark.

**Fix.** Its own fill replaces a mark that is in doubt and far away.

**Test.** `ValuationTest.aNewcomersFillShowsThatItsFirstQuoteWasAStub`.

**Cost.** None.
