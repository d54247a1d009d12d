# The dashboard told of orders what was not, or no longer, so

**Found by** a model using the dashboard in a browser.

**How it showed.** A dialog went on saying "0 of 7 have filled". Escape hid a result. Market orders had the price 0.00, and shorts the side "sell".

**Cause.** The answer bore no time, a closed dialog dropped it, and the listing had no word of either term.

**Fix.** An unfinished order's answer says when it was true. A late answer opens its dialog again. The listings have `market` and `shortSale`.

**Test.** `DashboardFiguresTest` and `DashboardRetriesTest`.

**Cost.** Two more columns in the listings of outcomes.
