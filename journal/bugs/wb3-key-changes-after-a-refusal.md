# A dialog dropped its key while a try was in doubt

**Found by** a model using the dashboard in a browser.

**How it showed.** An answer was lost, an edited try was refused, and the first terms were sent again. They counted twice.

**Cause.** Every refusal drew a new key.

**Fix.** The key changes only if every try under it was refused. While one is in doubt, the page's address holds the dialog, so it outlasts a reload and a sign-in.

**Test.** `DashboardRetriesTest`, at `anAdjustmentIsEditedAndPutBack`.

**Cost.** Nothing.
