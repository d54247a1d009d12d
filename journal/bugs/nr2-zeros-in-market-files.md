# NR2: zeros and long gaps in a market file gave false ticks

Found by the tester of AR6's fix. Files of 1,001 snapshots and one trade gave 100 false trades where a tenth of the rows had `0,0`, and up to 499 where half or more were empty.

**Cause.** A price of 0 was stored as the last price, so the next repeat was a change. The reading of empty cells followed a running balance, which a long gap turned.

**The same kind.** A price of size 0 hid the next trade at that price. In a merged file whose unused cells are zeros, every trade emptied the book, and of two equal trades one was lost.
A zero spelled `$0.00` or `0E-8` was not seen in a file whose rows give one side each, so each row emptied the other side.

**Fix.** A price or size of 0 is a gap, like an empty cell. `PriceGaps` settles what a gap means from the first 200 prices, and also looks at how many of them repeat.
Where quotes and trades never share a row, a trade's zero quotes are no news. One function tells a zero.

**Test.** Six new tests in `VendorLayoutsTest`, and the one that was expected to fail. 15 of the class's 34 cases fail without the fix. The tester's script exits with 0.
About 75 other spellings of each of two such files gave the same ticks, a refusal that names the cause, or the change that was meant.

**NX2.** The tester of this fix found three files that it misread: a few trades among many zeros, of which it lost one; a merged file whose first trade came late; and yesterday's `last` beside an empty book.
Many zeros now count as gaps however few the prices, and a trade's zero quotes are padding whenever they would empty a book and no row has had both. Each file has a test, and the tester's script exits with 0.

**Cost.** Such files give other ticks, so their backtests have other hashes. Where under half of the rows have a price and trades are frequent, one trade and two equal ones cannot be told apart; a note says which was chosen.
