# FX19, RK4, LM3, T20: a drop copy called the cluster's own fills foreign

**Found by** several models testing clusters under pauses, cuts and slow links.

**Seen.** `DropCopyDiffers` said of up to 1,327 booked fills that Twinlane did not make them. An operator who followed the runbook would have entered them again.

**Cause.** The holder judged a copy by its own site's books, which had yet to apply the order, and never looked again.

**Fix.** In [the redesign](../judging-copies-in-the-log.md), the log judges a copy, behind its order. The alert ends once the books have its trade. The runbook has the operator enter only what the positions differ by.

**Tests.** In `DropCopyTest`: `aMemberThatIsBehindTheLogDoesNotCallANewOrderAStrangers` and `thatAlertEndsOnceTheBooksHaveTheFill`.
