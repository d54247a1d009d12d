# A closing stub stopped a group when a member was changed at night

**Found by.** A model testing the new fixes of groups.

**How it showed.** The day had ended on a bid of 1.00, which had stopped nothing.

**Cause.** After any change at night the log node left the position at the replica's own mark, since the change might
have been a split.

**Fix.** A position whose mark is still a side of the closing book was not split, and keeps the log node's price.

**Test.** `LivePricesTest.aPositionThatIsStillMarkedAtAStubKeepsTheDaysPriceAndOneThatWasSplitDoesNot`.

**Cost.** None. The replica's own mark is still the stub, so a split, a change of lanes or a restart of the log node in
such a night can count it.
