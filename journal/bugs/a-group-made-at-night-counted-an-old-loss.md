# A group that was made at night counted an old loss

**Found by** a model testing the fixes of the books, before any release.

**Seen.** It stopped at the open, for what a retired member had lost the day before.

**Cause.** At that open the member was limited, so its price passed as followed.

**Fix.** The price is left behind when the first limit begins.

**Test.** `ValuationTest.aGroupThatIsMadeAtNightDoesNotCountWhatARetiredMemberLostThatDay`.

**Cost.** After a change of lanes, a dropped symbol's move over that night is left out of the next day's profit.
