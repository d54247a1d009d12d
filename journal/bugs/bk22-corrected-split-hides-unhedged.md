# A corrected split hid an unhedged pair

**Found by** a model testing the books.

**How it showed.** After 1:40 was corrected to 40:1, a pair that lacked its hedge was gone from `unhedged`.

**Cause.** Each ratio rounded the legs' shares.

**Fix.** `SplitRemainders` keeps the exact value of all that a split rounds until the next open, and a correction starts from that.

**Test.** `ContractsTest`.

**Cost.** Its table has a row for every four open orders, up to 1,024. Beyond that a correction starts from rounded values.
