# NK51: `unhedged` dropped a hedge that filled late

Found by the tester of the clients, with `PairsHedger` at 100 orders a second and no fault. The pair was 1,380 shares long, and the list asked for 600.

**Cause.** A group that ended was set against an older one whose hedge was still working, and both left the table. The hedge then filled, no group had use
for it, and it passed for an outright trade.

**Fix.** An order is a hedge if the groups have use for it when it is saved, and as far as they do. It gets a row in the table, and one of those groups stays until it
ends. What it fills in surplus goes to that group, which is then listed. An order that would offset a working hedge is one too. Without that, a strategy that
counts on its working orders had a level book listed.

**Test.** `ExposureTest.aHedgeThatFillsAfterItsGroupWasOffsetIsListed` and the seeded model `theListAddsUpToTheBookWhenHedgesFillLate`, which both failed before the fix.

**Cost.** Version 2 of the rules, and a pass over the table for each order that is linked to none. An outright order that happens to fit a group's need when it is saved counts as a
hedge. One that is saved after its group was offset does not, unless another hedge is working.
