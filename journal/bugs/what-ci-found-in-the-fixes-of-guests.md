# What CI found in the fixes of guests and of queues

**Found by** `.ci/run`, after the fixes of K101, CO6 and TF5. No test was changed for them.

| How it showed, and the test | Cause | Fix |
|---|---|---|
| Seed 1521 changed sites in a split with no fault. In `ArchiveRoomScriptsTest.fullArchiveGivesUpNothingThatTheAbsentSiteLacks`, the emitters did not come home in time. | Trading changed sides whenever one twin recovered from a common stall a moment before the other. | Lateness counts only if it is beyond jitter and lasts. Asking for two good renewals was not enough, nor was the size of the lag alone. |
| In the drill `witness`, `status` said `READY` with a site declared gone. | That site's workers now trade on as guests. | A cluster with a gone site is not ready. |
| In `UpgradeScriptsTest`, a log node stopped. | The gateway asked after the holder of a login that had none. | Only an open login can keep a request pending. |

**Cost.** While the log nodes are out of touch, a late site keeps trading about 100 ms longer.
