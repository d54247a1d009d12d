# A slow disk filled the witness, and `site-gone` did not last

Found by the simulator (seeds 5548 and 101274 at the time). One site's syncs took about a second, and the witness's quota held less log than gathered meanwhile. Commits went at the slow disk's pace,
fell 10 to 26 s behind, and every intent expired.

**Cause.** A disk counts as stalled only until it finishes a write as slow as the last. So the declaration ended within a second, and the witness then said that no site was missing.

**Fix.** A site whose last write took longer than the failure timeout counts as missing. The witness names `site-gone`, the desk takes it, and it lasts until the disk is quicker.

**Test.** `LastingFaultsTest.siteWhoseDiskIsTooSlowForTheWitnessCanBeDeclaredGone` and `AbsenceTest.nodeWhoseDiskTakesLongerThanTheFailureTimeoutIsGone` fail without it. Both seeds hold.
It was not run on real processes.

**Left.** Until the operator acts, commits wait for that disk (`slowDiskBesideAFullWitnessDelaysNoCommit`, expected to fail). That is the remainder of P9, and no rule of the nodes can end it.
An entry is committed when two of the three disks hold it. With the witness full, the second is the slow one. To commit sooner, one of these would have to give:

| Way | Price |
|---|---|
| Commit on the quick disk alone, or have the witness drop what only that disk holds | Losing that one disk loses confirmed entries. `site-gone` does this, on an operator's word. |
| Let the witness pass its quota | The quota is the room that it was given. A larger one puts this off, and ends it if the slow disk is only late and keeps up. |
| Log less | The entries are the ticks that the strategies have subscribed to. Without them replicas decide on wrong prices. |

Lost time is allowed where lost data is not, so the wait stays.
