# A stopped group could not close its hedged books

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** After a stop for loss, `flatten`, manual orders and closing orders all got `GROUP_NET`, with 4,010 of
50,000,000 used.

**Cause.** `ShareDivision` gave a stopped member a share of zero in every measure, but closing one side of a hedged book
raises its net value.

**Fix.** The members of a stopped group take part in the division of net value as before. The stop itself still denies
all that opens a position.

**Test.** `ShareDivisionTest.aStoppedMemberGetsNetRoomToCloseAHedgedBookAndNoOther`.

**Cost.** None.
