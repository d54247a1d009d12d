# SR5: a replica far behind held the log

Found by a review. A replica that ran but never caught up held the log until all strategies stopped. A site that had filled its disk never freed it.

**Cause.** Retention counted a replica as present however far behind it was. A full site could not store the entries that would have told it of newer snapshots.

**Fix.** `Presence` counts a replica as absent while it is over 2 s, plus twice its twin's lag, behind. A full site takes the other's word for what is still needed.

**Test.** `ArchiveRoomScriptsTest`: `oneStuckReplicaCostsNoMoreThanADeadWorker`, `siteWhoseLogFilledItsDiskFreesItOnceTheOtherHasRoom`.

**Cost.** When neither site can keep the log, the twin of such a replica is trusted alone, as that of a dead one is.
