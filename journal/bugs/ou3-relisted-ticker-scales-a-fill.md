# A ticker that was listed anew scaled a fill

**Found by** a model trying faults that outside reports describe.

**Seen.** A fill at 100.00 was booked at 10,000.00.

**Cause.** The price was read in the decimals of whichever symbol had the ticker now.

**Fix.** The holder reads the price for each symbol that has had the ticker, and the state takes that of the order's own.

**Test.** `CheckedReportsTest.aFillIsPricedByItsOrdersSymbolThoughAnotherHasItsTickerNow`.

**Cost.** A logged report has about 30 more bytes. It waits for cluster version 4.
