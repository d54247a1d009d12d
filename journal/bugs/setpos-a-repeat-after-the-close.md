# SETPOS: a repeat after the close replaced the day's fills

**Found by** a model reading the books' code.

**Seen.** `set-positions AAA=500`, a fill of 7, the close, and the same command again left 500.

**Cause.** At night the command means the next day's positions, and it has no key by which to know a repeat.

**Fix.** A replica notes the day in whose open market its positions were set. The same figures in the night after that day are refused if they would change a quantity, and change no position if they reach the log. A silent success would mislead an operator who does mean the next day.

**Test.** `ManualTest.settingPositionsCountsOnceThoughItsRepeatFollowsTheClose`, and `theSamePositionsCanBeSetEachNight`.

**Cost.** One word, from cluster version 4. A command of one night that is given again in the next still counts as new, since a nightly job looks just so. So does one that follows a change of lanes.
