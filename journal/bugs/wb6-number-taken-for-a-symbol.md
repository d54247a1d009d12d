# A number in place of a ticker bought another symbol

**Found by** a model using the dashboard in a browser.

**How it showed.** An order in "1" bought the symbol with that feed number, and the answer named no terms.

**Cause.** Bare digits were read as a feed number.

**Fix.** Orders, adjustments, restrictions and changes of symbols refuse them, and ask for `#1`. The answer to an order repeats its terms.

**Test.** `RepeatedRequestsTest.aNumberIsNoTicker`.

**Cost.** A script that gives those commands a bare number must add the `#` that the manual names.
