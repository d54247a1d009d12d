# A halt's late recall cancelled later hedges

**Found by** a model testing the core.

**Seen.** A desk's link stalled for 5 s, and the recall came after the halt was lifted.

**Cause.** It bore no date.

**Fix.** From version 4 the desk first asks each member for its time, and dates the recall.

**Test.** `RecallTest.aRecallThatComesLateSparesWhatWasDecidedSince`.

**Cost.** One more round trip in a halt with `--cancel-orders`.
