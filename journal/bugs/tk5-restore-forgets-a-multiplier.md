# Restore forgot a multiplier

**Found by** a model testing the operator's tools.

**Seen.** A multiplier that was set after the last snapshot came back as the old one.

**Cause.** Only splits were taken from the audit trail.

**Fix.** All of a symbol's latest terms are.

**Test.** `RestoredIdentityTest` and `FirmOverDaysTest`.

**Cost.** None.
