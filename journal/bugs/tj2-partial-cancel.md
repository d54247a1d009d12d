# A cancel of a part hid the rest

**Found by** a model testing the connectors.

**Seen.** 200 shares rested, unknown to the books and to a halt.

**Cause.** ExecType 4 ended an order whatever its status said.

**Fix.** From version 4 such a report restates the order.

**Test.** `CancelDutyTest.aCancelOfAPartLeavesTheRestInTheBooks`.

**Cost.** None.
