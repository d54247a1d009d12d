# Two copies before anything is deleted

## The problem

A site with no room deleted on the other site's word, which no log held. Three kinds of data were left with one copy that way.

| What | How |
|---|---|
| The log that rebuilds a strategy (SE10) | A site dropped it if the other had lately said that it kept it. |
| A strategy's state | A copy of a snapshot counted while it only waited in memory for room. |
| The audit trail | A site dropped a segment whose trail it could not save, and deleted its own volumes, if the other site had them. |

Each had needed further special cases: a question that carried the asker's intent, so that both sites did not leave the log to each other; a relayed watermark for a site too full to read the log; and `Recheck`.

## The rule

Workers log their snapshots already. Each site keeps the log after the second latest of three starts: the two workers' and the copy on its own disk. `LastStarts.keepFrom` is that function, of the lane's state and one number.
It is exactly what the fault model needs. After the loss of any one worker and any one log node, the log node that is left has a start and the log after it.

| Option | Verdict |
|---|---|
| Log nodes log their copies too, and any two logged copies count | Not built. A worker and the log node of one site would count as two, and both may be lost together. A log node's own disk is first-hand, while its entry is stale after a wipe. A site that is behind could not read its own entry. |
| Count a full site's own worker's untrusted snapshot | Not built. It loses no state within the model, but gives up the log that tells which replica is right. |
| **The second latest of three, at each site by itself** | Chosen. It needs no new entry, and `Recheck` is no longer written. |

## What the rule alone broke

With only the rule, 20 of 183 scripted cases of full disks failed. Their data disks have 768 KB, and copies of their four snapshots, with one to spare, take 335 to 430 KB.

| What went wrong | What was done |
|---|---|
| The log had taken the room before a copy was due. That is why copies had waited in memory. | While the archive is short, the reserve keeps room for the copies. At first it refused more than a third of the disk, which was too little. |
| A follower filled to the brim while the leader had room. With the leader's worker dead, nothing traded until that returned. | Heartbeats tell the follower's room, and ticks pause for it (`TickRoom`). I had first thought that the witness's quota was pause enough. |
| A flag for "low" came too late: a leader with a backlog of ticks logged 590 KB in 70 ms. | The heartbeat gives the room to a power of two, and bounds the leader's credit. |
| A follower with no room for its backlog paused a sound leader for good. | It stops asking once it has stored nothing for 1 s. Stopping at once failed, since a copy that takes its kept room makes the disk seem full for a moment. Letting batches use that room failed too: the backlog took it, and the next copy never fitted. |
| Sparing the pause when only the follower's own worker was absent let the leader run away whenever two workers returned a moment apart. | The exception was removed. |
| `TrustAlone` waited for both sites to run out. | It comes when either does. The site with room keeps the log, so the twins are still compared, and a test requires that. It never comes while the replicas differ, or a full disk would choose between them. |

The trail's single copy was found by an old test, which began to lose over 100 causes once the timing changed. Its cause was the deletion of volumes on the other site's word.

## Cost

- One full archive and a strategy whose replicas keep differing now pause the lane, until `rebuild`, `adopt`, `retire` or more room. The lane used to trade on with one copy.
- A site whose archive is full and whose data disk has no room for its backlog and the copies waits for an operator to make room (SE14). The other site trades on with the witness.
  Its worker could fetch a later snapshot in place of the copy, but the full site would have to hear of that outside its log. That was not built.
- A site whose archive stays full keeps all of its trail, and so drops out once that has filled its data disk.
- Less code went than was hoped. The rule fell from 135 lines to 50, and `Rechecks` and the copies in memory are gone, but keeping room and pausing for a follower took most of that back.

## A site that starts again from a summary (SE11)

It deleted its last batches, which no batch on its disk named as committed, although the other site may have dropped them because it held them.
One leader wrote all entries of a term, so one committed entry proves all earlier ones of that term. A summary now lists where trimmed segments ended in each of the last 64 terms (`TermEnds`).

| Considered, not built | Why not |
|---|---|
| Drop only what the other site's disk proves committed | The proof is lost at a restart, and nothing could then expire while that site is down. |
| Archive the doubtful batches apart | Every reader would need to know of them. |

## A full disk that never caught up (SE13)

Seed 816247 at `d0432f56`. I first blamed the log that strategies held. In fact no summary was even tried. The node's summary covered position 4414, and after the power loss its batches named less as committed.
It trims only when its state is within what is committed, and learned of commits only from batches that it had room for. A refused batch now still shows how far the two logs agree.

## Tests

`LogLeftToOneSiteTest`, `LastStartScriptsTest.ticksPauseForTheSiteWithTheSmallerDisk`, `StartingAgainTest.lastBatchesThatTheOtherSiteDroppedAreArchivedToo` and `CatchUpRoomScriptsTest.logNodeThatRestartsOnAFullDiskTrimsAndCatchesUp`.
Three scripts that traded on copies held in memory now get disks with room for the copies. Three that had a full site drop log on the other's word now require that it keeps it.

One script then failed now and then as other changes shifted its timing. A follower's last 10 KB were refused to the trail, which used to be excused by the other site's copy, so 160 KB of segments could never go.
A volume may now always take the last room, since the segment that it frees is far larger.
