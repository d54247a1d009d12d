# A spread's legs were booked as the spread

**Found by** a model trying faults that outside reports describe.

**Seen.** 5 spreads bought at -0.25 were booked at a leg's price, or as 15.

**Cause.** MultiLegReportingType was never read, and a fill's symbol and side were never compared with its order's.

**Fix.** A leg in another symbol is passed over. Any other report with another symbol or side stops the login.

**Test.** `CheckedReportsTest.theLegsOfASpreadArePassedOver` and `aFillOfAnotherSymbolOrSideStopsTheLogin`.

**Cost.** It waits for cluster version 4.
