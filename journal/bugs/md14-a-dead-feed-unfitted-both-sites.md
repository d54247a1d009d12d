# One dead feed made both sites unfit to lead

**Found by** a model testing market data, on real processes.

**Seen.** Beside sound FIX data, the only other feed ended. Both sites "did not hear the exchange", `positions` and `export` failed, and maintenance was refused.

**Cause.** `Inputs.heard` left FIX data out altogether. Its silence should not count against a site, but hearing it should count for one.

**Fix.** A site that hears any named feed is fit.

**Test.** `SeveralFeedsTest.soundFixDataKeepsBothSitesFitBesideADeadFeed`.
