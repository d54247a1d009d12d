# One venue's loss blanked every strategy's figures

**Found by** a model using the dashboard in a browser.

**How it showed.** With one of two venues dead, orders, shares and profit went blank for all strategies, and both links to the exchange stayed green.

**Cause.** An answer's age is that of the latest venue's reports, and the board dropped any answer that was old. A link counted as up if any login at any venue was open.

**Fix.** An answer also bears its replica's own lag. The board drops only those that lag, and marks the others as perhaps lacking a venue's fills. Links show as down while some venue has no open login.

**Test.** `AgedAnswerTest`. No test covers the links.

**Cost.** Nothing.
