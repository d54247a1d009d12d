# A gateway with a low disk kept its logins

**Found by** a model testing the core.

**How it showed.** Intents expired when the disk filled, 8 s after `DiskFull`.

**Cause.** Only the lead of the log moved away from a disk in its reserve.

**Fix.** The logins leave too, as for maintenance, while the other site is fit.

**Test.** `MaintenanceTest.aSiteWhoseDiskIsInItsReserveGivesUpItsLogins`

**Cost.** Each login moves once.
