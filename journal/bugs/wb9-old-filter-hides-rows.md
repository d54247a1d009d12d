# An old filter hid cancelled intents

**Found by** a model using the dashboard in a browser.

**How it showed.** A filter on one strategy came back at the next incident, and showed 4 rows of 72.

**Cause.** The filter was ignored while it had no rows, but not forgotten.

**Fix.** It is forgotten then.

**Test.** `DashboardFiguresTest`.

**Cost.** Nothing.
