# `site-gone` stopped the worker that traded

Found by a model testing the core.

**How it showed.** North's log node and South's worker were down, and North's worker traded as a guest. `site-gone north` stopped it.

**Cause.** A leader admitted no guest from a site that was declared gone, though the declaration is only about keeping log for that site.

**Fix.** Guests are admitted whatever is declared.

**Test.** `GuestWorkerTest.tradesOnWhenItsSiteIsDeclaredGone`.

**Cost.** The running workers of a site that is declared gone go on using the link between the sites.
