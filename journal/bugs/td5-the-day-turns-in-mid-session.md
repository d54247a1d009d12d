# TD5: the day turned in another venue's session

**Found by** a model testing the operator's tools, which also found [TB4](tb4-one-venues-close-turns-the-day.md) as TD4.

**Seen.** Two venues' sessions overlapped around the clock. One's close turned the day, and cancelled a must-send order at the other.

**Cause.** A trading day ended at all venues at once.

**Fix.** From version 4 the calendar's close names the sessions that go on. Their orders stay, and their intents stay good back to their own venue's last close. A venue that closes alone rejects what was decided before that, a minute later.

**Test.** `CalendarTest.anOrderOutlastsTheTurnOfTheDayWhileItsVenueIsInSession` and `aHedgeThatMissedItsVenuesSessionIsNotKeptForTheNext`.

**Cost.** Such an order can trade on a later trading day than it was decided on, though in the same session.
