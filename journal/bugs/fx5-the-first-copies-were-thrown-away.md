# FX5: the copies from the first second of a cut were thrown away

**Found by** a model testing the gateway.

**Seen.** The books held 10 against the venue's 1,010 until the login returned.

**Cause.** A copy was held for 300 ms, and giving up a login that only the venue cannot reach takes over a second. The order's later copies then never fitted.

**Fix.** In [the redesign](../judging-copies-in-the-log.md), the state keeps a copy until the order's login has been read past it.

**Tests.** In `DropCopyTest`: `soIsOneThatCameLongBeforeTheLoginWasKnownToBeLost` and `aKeptCopyOutlastsARestartFromTheSummary`.
