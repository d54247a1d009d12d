# TD5: the day turns in another venue's session (open)

**Found by** a model testing the operator's tools, which also found [TB4](tb4-one-venues-close-turns-the-day.md) as TD4. Two venues' sessions overlapped around the clock. One's close turned the day, and cancelled a must-send order at the other.

**Cause.** A trading day ends at all venues at once.

**Not fixed.** Since TB4's fix, the orders are cancelled a minute later. A fix needs a day for each venue.

**Test.** `CalendarTest.anOrderOutlastsTheTurnOfTheDayWhileItsVenueIsInSession`, which is expected to fail.
