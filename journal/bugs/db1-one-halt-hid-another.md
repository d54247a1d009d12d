# DB1: one halt hid another

Found by a review. Ann halted one strategy, and then all were halted. Her halt vanished from the page, the alerts and `show`, and
"Lift all" ended it unlisted.

**Cause.** A strategy kept only its newest halt.

**Fix.** The lane keeps each halt that stands, with its ID. `lift --halt ID` and the dialog's boxes end single ones.

**Test.** `SeveralHaltsTest`, which the mutant `HALT_HIDES_ANOTHER` fails. `HaltScriptsTest.aHaltOfAllHidesNoOtherAndEndsAlone`. `DashboardRestraintsTest` takes
the row's steps in a browser.

**Cost.** Beyond eight halts on one strategy, the oldest stand as one.
