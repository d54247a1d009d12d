# DB3 to DB6: the dashboard misled

Found by a review, in a browser.

| | How it showed | Cause | Fix |
|---|---|---|---|
| DB3 | Acknowledge took off intents that were never listed. | The counts came from another feed than the rows, and the rows were the newest. | The page lists the oldest, and their counts come with them. The rest need a box of their own. |
| DB4 | A cut-off desk called the trading site lost, and offered to declare it gone. | Silence was taken for death. | A desk with no leader says "out of reach", and offers nothing. |
| DB5 | A halt hid a pause or reduce-only. Reduce-only strategies counted as not trading. | One state hid the others. | Every restraint is listed and can be ended. Lift says what remains. |
| DB6 | The Halt button moved under the pointer. A halt lost its reason on the way to the other desk. A strategy's view stayed green on a frozen desk. A reason was reworded. Events named others' halts. | The page. | The table holds still under the pointer, the link carries the form, and the view greys with the page. |

**What failed.** The table was first held in place from a `ResizeObserver`. Chromium had by then told the page that the pointer had left the rows, and they
moved by 240 pixels. A `MutationObserver` acts before that. The test had missed it, because the list of cancelled intents was still there from an earlier step.

**Test.** `DashboardRestraintsTest` takes each row's steps in Chromium, on real processes.

**Undone.** Each of these fails that test at its own step. DB3: with the board's counts, a dialog for 100 intents acknowledges 3,003. DB4: with silence taken for death,
the page offers "Declare gone". DB5: with buttons that follow the state alone, a halted and paused strategy has no Resume.

**Cost.** Two numbers for each strategy in a lane's summary, and about a minute of CI.
