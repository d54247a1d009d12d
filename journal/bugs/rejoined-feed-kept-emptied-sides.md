# A feed that came back left emptied sides standing

**The problem.** A lane that gives a feed up later logs the handler's present quotes. Those left out empty sides, because the runtime forgets every quote at a gap.
But a strategy may keep its own quotes, and the handler of a single feed has always restated empty sides. A model testing the feeds halted a symbol during a silence, and its bid and ask stood for good.
After a loss that nobody repaired, 889 of 2,000 sides did.

**The fix.** The answer has every side. A feed of FIX data has numbers for 65,536 symbols a venue, so there it has the sides that have had a tick. The venue's snapshots tell each listed side.

**Why the seeds missed it.** Their strategy forgot its quotes at a gap, as the runtime does, and their sources never emptied a side.

**Test.** `SeveralFeedsTest.aFeedThatComesBackRestatesItsEmptySidesToo`.
