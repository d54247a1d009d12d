# Restarts lost up to 511 old fills

**Found by** a model testing the gateway.

**Seen.** After both log nodes were restarted in turn, a bust of such a fill was not booked.

**Cause.** Forgotten fills were written only in chunks of 512, and never synced. Each restart also used up one of 32 files.

**Fix.** A summary replaces the log only once the fills that it lacks are synced. Files are dropped by their total size.

**Test.** `OldFillsTest.aFewOutlastASummaryAndTheLossOfPower`.

**Cost.** One sync of the archive for each 512 forgotten fills, and one for each summary while there are any.
