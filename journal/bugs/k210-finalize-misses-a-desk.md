# Finalize did not check the other desk

**Found by** a model reading the journal.

**Seen.** `cluster finalize` succeeded while the other desk ran the old release.

**Cause.** Only nodes were asked. One desk has no credentials for the other, which may also listen only on its own machine.

**Fix.** Each node tells which versions the desks named as they dialled it. `cluster releases` lists them, and `finalize` refuses for one that is behind.

**Test.** `DeskReleasesTest`.

**Cost.** A new field of telemetry, which old askers do not get. A desk that is not running cannot be checked.
