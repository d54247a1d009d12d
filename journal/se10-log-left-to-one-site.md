# SE10: the log of a suspended strategy was left to one site

Open. Found by seed 712569.

**What happened.** A replica went wrong, and again during its rebuild, so its strategy waited for an operator and had no trusted snapshot. Both archives were full.
North's log node went down with flipped bits in its first segment. 0.3 s later South ran short of room and dropped that segment, on North's last word that it kept it.
The ordered rebuild then found no trusted start, and the strategy stayed suspended. No safety check broke.

**Cause.** A site that has no room [leaves such log to the other](other-archive.md), so that one strategy that waits for days does not stop all trading. It then has one copy, and one damaged disk loses it.
The fault model allows that disk, beside the replica.

| Considered, not built | Why not |
|---|---|
| Trust the other site's word only while it is in touch | It narrows the window by 2 s. The same loss follows if the damage comes after the drop. |
| Keep a suspended strategy's log at both sites | One full archive would then stop that site's disk, and two would stop all trading sooner. |

**Test.** `LogLeftToOneSiteTest`, marked. Its twin with room in the archive passes.
