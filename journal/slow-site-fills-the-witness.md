# A slow disk filled the witness, and `site-gone` did not last

Found by the simulator (seeds 5548 and 101274 at the time). One site's syncs took about a second, and the witness's quota held less log than gathered meanwhile. Commits went at the slow disk's pace,
fell 10 to 26 s behind, and every intent expired.

**Cause.** A disk counts as stalled only until it finishes a write as slow as the last. So the declaration ended within a second, and the witness then said that no site was missing.

**Fix.** A site whose last write took longer than the failure timeout counts as missing. The witness names `site-gone`, the desk takes it, and it lasts until the disk is quicker.

**Test.** `LastingFaultsTest.siteWhoseDiskIsTooSlowForTheWitnessCanBeDeclaredGone` and `AbsenceTest.nodeWhoseDiskTakesLongerThanTheFailureTimeoutIsGone` fail without it. Both seeds hold.
It was not run on real processes.

**Left.** Until the operator acts, commits wait for that disk (`slowDiskBesideAFullWitnessDelaysNoCommit`, expected to fail). Two disks cannot hold an entry any sooner,
and only an operator may settle for one.
