# SETPOS: a repeat after the close replaced the day's fills

**Found by** a model reading the books' code.

**Seen.** `set-positions AAA=500`, a fill of 7, the close, and the same command again left 500.

**Cause.** At night the command means the next day's positions, and it has no key by which to know a repeat.

**Fix.** A replica notes the day in whose open market its positions were set. The same figures in the night after that day are refused if they would change a quantity, and change no position if they reach the log. A silent success would mislead an operator who does mean the next day.

**Later.** That missed a command from before the open, a repeat on the next morning, and a change of lanes. A replica now notes the time too, and takes the note to another lane. A command from before the open looks just like a nightly job's, but for the time between the two, so the same figures within 20 hours count as a repeat. A key was considered, but nobody who types a command again gives one. Refusing every such setting would break nightly jobs. The API was never affected, since its repeats carry `seen`.

**Test.** `ManualTest.settingPositionsCountsOnceThoughItsRepeatFollowsTheClose`, `aRepeatReplacesNoFillsOfTheDayForWhichPositionsWereSet`, and `theSamePositionsCanBeSetEachNight`.

**Cost.** One word, from cluster version 4. Whoever means the same figures for two days within 20 hours must give another price.
