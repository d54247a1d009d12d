# NY14: `set-positions` hid a naked leg

A tester suspected it, and a test showed it. The command emptied `unhedged`, even if it changed no position.

**Cause.** It cleared every ended group, as if the operator had said what is held. But while the market is open it sets the start of the day, and today's fills stay.

**Fix.** While the market is open, a change to one symbol of a group counts as a fill. A group whose symbols are then held in its ratio is cleared, and the others stay.
So does the count of forgotten groups.

**Test.** `BooksAfterChangesTest.settingPositionsLeavesANakedLegOfTodayListed`, which failed before the fix.

**Cost.** Version 2 of the rules. If several symbols of a group change and end out of its ratio, its `missing` stays as it was. To clear the whole list, set the positions after the close.
