# CL2, OU9: a loss kept the trading status

**Found by** two models, testing the connectors and following outside reports. A lost ITCH packet held a halt, and strategies were told `TRADING` after the gap. So was a symbol that the feed had never named.

**Cause.** A book had no unknown status.

**Fix.** A live handler's statuses are unknown at a session's start and after a loss, until a trading action names each. The mark travels with a copy of the books, but not to a handler of the former release, which would read it as a halt.

**Cost.** A symbol that was halted before the loss still shows no quotes until it is named. Showing them would change the ticks' numbers, and it is most likely still halted.

**Test.** `feed.SessionsTest.aStatusIsUnknownUntilTheFeedNamesIt`.
