# WB20: a dashboard order traded twice by way of the other desk

**Found by** a model using the dashboard in a browser.

**How it showed.** An order's answer was lost. The operator closed the dialog, followed the link to the other desk, and entered the order again. It traded twice, with no warning.

**Cause.** A browser keeps unsettled tries for each desk apart. Only the dialog's own link took one along.

**Fix.** One function makes every link to the other desk, and it adds all unsettled tries. It also adds the last 20 keys that were in doubt and are settled. Without those, the first desk went on warning of a try, and gave its key to the next order.

**Left.** A bookmark or a typed address carries nothing, and neither does another browser.

**Test.** `DashboardRetriesTest.everyLinkToTheOtherDeskTakesUnsettledTriesAlong`.
