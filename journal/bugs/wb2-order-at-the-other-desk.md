# An order traded twice by way of the other desk

**Found by** a model using the dashboard in a browser.

**How it showed.** A desk died under an order. The dialog's link led to the other desk, where the order was sent again.

**Cause.** The link had neither the key nor the terms.

**Fix.** The link opens the same dialog, filled in, with the same key, which is now shown.

**Test.** `DashboardRetriesTest`, at `anOrderGoesOnAtTheOtherDeskAndThroughASignIn`.

**Cost.** Nothing.
