# An answer blamed fills for an adjustment

**Found by** a model testing the firm's book.

**How it showed.** `adjust AAA=+100` and then `set-positions AAA=500` gave 600, "with today's fills", though nothing had filled.

**Cause.** An adjustment books a trade of today, and `set-positions` sets where the day began. Neither the answer nor the manual said so.

**Fix.** Both say so. The books are unchanged: dropping adjustments would lose a trade by phone whenever the start of the day was corrected.

**Test.** `RepeatedRequestsTest.settingPositionsSaysThatAdjustmentsAdd`.

**Cost.** Nothing.
