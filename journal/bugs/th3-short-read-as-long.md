# One odd cell hid a column of sides

**Found by** a model testing the fixes.

**How it showed.** A column `position type` had L, S and one CASH. `restore` booked the short as a long.

**Cause.** Any other word in a column ended the doubt about its S.

**Fix.** The doubt stays if the column has a word for long too.

**Test.** `BrokerFileTest.oneOtherWordDoesNotHideAColumnOfSides`.

**Cost.** Nothing.
