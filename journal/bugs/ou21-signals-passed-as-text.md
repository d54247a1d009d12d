# OU21: a file of signals passed doubtful values in silence

**Found by** a model trying faults that outside reports describe.

**Seen.** `1.200`, `NaN` and `n/a` reached the strategy with no warning. A column `date` beside `time` was refused with misleading advice. `"AAA,BBB"` in a venue's `symbols` was one ticker.

**Cause.** Only digits with marks counted as a number gone wrong, and only one column as the time.

**Fix.** The backtest warns of marks for a missing number, of any text in a column of numbers, and of `1.200` in a file with semicolons. Values still arrive as written, since text is a valid signal. The date's column is read. A ticker with a comma is refused.

**Test.** `SignalFileTest`, `BacktestSignalsTest`, `VenueTableTest`.

**Cost.** Beside times of day, `date` is no longer a key.
