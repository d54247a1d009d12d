# WB21: an old dialog overwrote a newer decision on a group

**Found by** a model using the dashboard in a browser.

**How it showed.** While a group's dialog was open, another operator changed a limit and put it back. The dialog then overwrote it.

**Cause.** The page compared the group's values, so that a change of another group would not refuse it.

**Fix.** `/api/groups` gives the groups' `revision`. The page passes over at most one change, and only if that left its group as it was.

**Cost.** Two changes of other groups refuse an open dialog too. A revision for each group would avoid that, but needs a new field in the lane's state.

**Test.** The end of `DashboardRetriesTest`.
