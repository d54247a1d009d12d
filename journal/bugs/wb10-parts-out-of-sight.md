# Parts of the dashboard could not be seen

**Found by** a model using the dashboard in a browser.

**How it showed.** The logins vanished while the gateway had no leader, and one that was down had no mark. Only 200 symbols showed. An open order's price lay outside its box, and many groups pushed the alerts away.

**Cause.** Each panel was laid out for the calm and small case.

**Fix.** The panel stays and marks each stage. Symbols can be looked up. Open orders take the view's whole width, and the groups' buttons and notes scroll.

**Test.** `DashboardFiguresTest`, for the logins and the open orders.

**Cost.** Nothing.
