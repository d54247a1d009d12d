# OP2, K7: `unhedged` missed a naked leg, and listed flat books

Found by a review. A strategy that undid one leg while the other was open was listed when flat, and not listed when the other then
filled.

**Cause.** `LinkedGroups` took an open leg for a filled one, so fills in that time were dropped. Groups never met each other.

**Fix.** Other fills even out what has really filled. A leg that was made up and then fills counts as ahead. What an ended group has in excess is set
against the others.

**Test.** `BooksAfterChangesTest.aLegThatWasMadeUpBeforeItsCancelIsNotUnhedged`, and the seeded model `actingOnTheUnhedgedListLeavesNoExposure`. The
first case, `unhedged-wrong.sh`, now passes.

**Cost.** Version 2 of the rules.
