# The dashboard refused plain input, and did not say why

**Found by** a model using the dashboard in a browser.

**How it showed.** "1,000", ".01" and "3_000_000" were refused with the browser's own words. A change of a group was refused after one's own, or after a change of another group. A publisher who signed in got raw JSON.

**Cause.** Each form had its own narrow pattern. The lane counts any change of groups against what was seen, and the table was up to 2 s old.

**Fix.** The forms share their patterns, and say what they want. The page reads the groups again before and after a change, and takes the newer `seen` if its own group is as it showed it. A publisher is refused at the sign-in.

**Test.** `DashboardRetriesTest`.

**Cost.** Nothing.
