# Restore freed a runaway

**Found by** a model testing the operator's tools.

**How it showed.** A strategy was latched off after its last snapshot. It came back unrestrained, and sent orders.

**Cause.** Only snapshots told of runaways and faults, and a backup has no log to replay. The trail's denials show a runaway only if it tries again, and never a fault.

**Fix.** From cluster version 4, workers log `AuditEntry.Stopped` when a strategy is latched off, faulted or contradicted, and when that ends. For older trails, `restore` goes by the denials.

**Test.** `RestoredIdentityTest.aStrategyThatWasFaultedAfterItsSnapshotComesBackPaused` and `LoggedStopsTest`.

**Cost.** A new kind of entry, a few for each stop.
