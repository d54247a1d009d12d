# TC2: the hedge of one session traded in the next

**Found by** a model testing the clients and connectors.

**Seen.** A must-send order waited for its venue. Both log nodes died before the close, and returned in the next session. The hedge then traded.

**Cause.** Only a day's open ended the decisions of the day before. The late close waited for an old order's cancel before that open, and meanwhile the hedge went out as an order of the night, into a venue that was trading.

**Fix.** When `Schedule` closes a day over a second late, it first ends the last session of each venue that is in session again. That uses the input that already ends one venue's session.

**Test.** `CalendarTest.aHedgeIsNotKeptForTheNextSessionThoughTheGatewayMissedTheClose`.
