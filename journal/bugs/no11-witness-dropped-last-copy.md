# NO11, NC13: the witness dropped what the survivor's archive had lost

Found by the testers of the operator's tools and of the core, in the fix of [SR2](sr2-pr3-survivor-fills.md). With North away, one bad byte in South's archive lost a strategy for good. An emptied archive lost 24 s of orders from the record.

**Cause.** The floor was at least the position below which a site could serve nothing. So a loss raised it, the witness dropped the only sound copy, and North was sent a summary.

**Fix.** A loss moves the floor only when the witness asks for the lost entries too. A summary carries its sender's floor. A site that holds all up to there pulls from the witness instead of taking the summary,
until the witness turns out to lack the next entry. An archive that fails is passed over in the same way. Damage within the archived log now counts as a gap of the trail, so that the other site asks for the rest.

**Test.** `ArchiveRoomScriptsTest.siteThatReturnsGetsFromTheWitnessWhatTheSurvivorsArchiveCannotGive`, with a wiped, a rotten and a failing archive. Both testers' scripts pass. The gap of the trail has no test of its own.

**Cost.** If the witness is down as well, the returning site waits for it, and nothing commits meanwhile.
