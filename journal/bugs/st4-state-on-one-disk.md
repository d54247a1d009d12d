# ST4: state on one disk after TrustAlone

**Showed:** with South's worker down and both archives full, the log was dropped past South's snapshots. When North's worker then lost its disk, neither worker ever
loaded a replica again. Found by a review.

**Cause:** `LastStarts` kept only the running replica's start, whose snapshots lie on one disk.

**Fix:** while a twin is absent, `LastStarts` keeps two starts. So that the twin's can still go, each log node copies the survivor's trusted snapshot to its data disk
(`SecondCopies`, `SnapshotCopies`), and workers ask the log nodes when no worker has one.

**Tests:** `LoneStateScriptsTest.stateOutlastsOneLostDisk...` is the review's case: it failed on three seeds of three, and passes. `stateThatNoLogNodeHasRoomToCopy...` covers a state that fits nowhere.

**Cost:** room on the log nodes' data disks while the twin is away. If a copy does not fit, ticks pause once the disk is full, where trading used to go on with one copy.
No copy is made after `site-gone`.

**Tried and failed:** copies on the disk only. On small disks the log that a copy would free had already taken its room, and ticks paused. A small copy now waits in memory for that room.
