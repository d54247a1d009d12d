# A late fill was too old to book

**Found by** a model testing the gateway.

**Seen.** A fill came 20,000 fills after it had traded. The login stopped, and it was never booked.

**Cause.** The disks could only say that they had a fill, and were not asked about this one.

**Fix.** Forgotten fills have numbers, so a search can show that no disk has it. It is then booked.

**Test.** `OldFillsTest.theDisksTellALateFillFromARepeat`.

**Cost.** Such a fill waits for a pass over the old fills. It waits for cluster version 4.
