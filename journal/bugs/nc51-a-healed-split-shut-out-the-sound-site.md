# NC51: after a split had healed, one sick part stopped all trading

Found by the tester of the core. The sites' link split twice in 30 s and healed. When the chosen site's log disk then hung, or its log node lost the exchange, nothing traded for up to 8 s.

**Cause.** The witness keeps its choice for a while after a repeated split, and helps only that site. During that wait it no longer compared the two sites' fitness.

**Fix.** The wait ends once the other site has been fitter for three timeouts, as a choice does during a split, and at once if the chosen site cannot trade at all.
A first form always waited the three timeouts. The tester's script then still lost 18 intents, with a timeout of 200 ms and an age limit of 1 s.

**Test.** `SplitScriptsTest.siteThatWasChosenForAHealedSplitIsLeftOnceItCannotTrade`, which failed on all three seeds before. The tester's script now passes.

**Cost.** If the link splits again after that, the witness chooses anew, as in a first split.
