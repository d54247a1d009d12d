# SE10: the log of a suspended strategy was left to one site

Found by seed 712569.

**What happened.** A replica went wrong, and again during its rebuild, so its strategy waited for an operator and had no trusted snapshot. Both archives were full.
North's log node went down with flipped bits in its first segment. 0.3 s later South ran short of room and dropped that segment, on North's last word that it kept it.
The ordered rebuild then found no trusted start, and the strategy stayed suspended. No safety check broke.

**Cause.** A site that has no room [leaves such log to the other](../other-archive.md), so that one strategy that waits for days does not stop all trading. It then has one copy, and one damaged disk loses it.
It did so when its data disk was only half full.

**Fix.** The log is needed only to learn which replica is right, so it is used while it still has two copies.

- A site that is about to give it up logs `Recheck`, and both replicas are rebuilt once more. If they agree, their snapshots are trusted and the old log is needed no more.
  The strategy stays suspended until an operator's `rebuild`, since nobody expects it to trade.
- While replicas differ, the site keeps that log until its data disk is low. That gives the rebuild, or an absent twin, the other half of the disk.

| Considered, not built | Why not |
|---|---|
| Trust the other site's word only just after it has read its copy back | The same loss follows if the damage comes after the drop. |
| Keep the log at both sites whatever it takes | One full archive would fill that site's disk. It could then not even store the order to rebuild. |
| Fetch the log back when room returns | It does nothing while the archive is full. |

**Test.** `LogLeftToOneSiteTest`. The case that was marked passes. `logStaysWhileATwinIsAwayAndTheDataDiskHasRoom` fails without the second part. `AgreementTest` has the rule.

**Cost.** One more kind of entry, and one rebuild that nobody ordered. The data disk can get low before it drops the log, and the site then hands its lanes over for a moment.

**What remains.** If the replicas differ a third time, or one stays away until the data disk is low, the log is left to the other site as before, and the status says "one copy".

What this file leaves open was mended by [two copies before deleting](../two-copies-before-deleting.md).
