# A leader with a stalled disk gave up the sound site

Found by a model reviewing the checks.

**How it showed.** In four simulated runs two lanes gave up different sites. Only the simulated operator had been changed, to know which disk was stalled.

**Cause.** A leader took `site-gone` for the other site whatever the state of its own disk.

**Fix.** A log node whose disk is stalled, crawling or full turns the order away while the other site stores, or is out of its reach but heard by the witness. The simulated operator no longer knows which disk is stalled. It still asks the leaders directly, without the desk's guard, which is the harsher test.

**Test.** `SiteGoneTest`.

**Cost.** In a split, a site with a failing disk cannot declare the other gone while the witness hears that one.
