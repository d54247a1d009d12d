# OP16: a full witness blamed a missing site

Found by a review. Another program filled the witness's disk. `WitnessFull` said to bring back a site, with none missing.

**Cause.** The witness's quota follows its disk, and reaching it had one text.

**Fix.** While both sites store, a full witness raises `DiskFull`, and its texts say to give it room.

**Test.** `ArchiveAwayScriptsTest.fullWitnessBlamesNoSiteWhileBothAreThere`.

**Cost.** None.
