# A cancel dialog could be for another order than was meant

**Found by** a model using the dashboard in a browser.

**How it showed.** Rows moved under the pointer, and the dialog showed only an ID.

**Cause.** The dialog was given only the ID.

**Fix.** It shows the order's side, shares, symbol and price.

**Test.** `DashboardRetriesTest`, at `aLateAnswerIsShownAndACancelNamesItsTerms`.

**Cost.** Nothing.
