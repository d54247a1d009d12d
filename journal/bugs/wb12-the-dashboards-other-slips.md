# Unseen intents were acknowledged, and four smaller slips (WB12, WB15, WB17, WB19)

**Found by** a model using the dashboard in a browser.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| WB12: 100 intents that were never shown were acknowledged. | The list kept its page while the rows moved up. | Going to the first page after one's own acknowledgement would miss another operator's, and a late row. So the list remembers the IDs that it has shown, and turns back to the first that it has not. | `DashboardRestraintsTest` |
| WB15: strategies "send orders while the market is closed". | A tick that is logged before the close can bear a later time than the close. This was found by reading; the close that showed it was not kept. | The order must also come after the close in the log. | `LaneStateTest` |
| WB17: a second change of a symbol was "changed meanwhile". | The search asked for exact tickers. With no match the listing failed, and the page kept an old revision. | `find` takes parts of tickers in any case, and never fails. | `DashboardRetriesTest` |
| WB19: Halt moved, the list hid that it scrolls, and a closed market was red. | Halt was last in a row that wraps. The tile called any state with no active strategy bad. | Halt has a column of its own. The list says how many rows it has. A closed market with a restraint is a warning. | `DashboardFiguresTest` |

**A wrong guess.** The first run of the new test failed at Newer. The test had clicked before the first page was full, and the list rightly turned back.
