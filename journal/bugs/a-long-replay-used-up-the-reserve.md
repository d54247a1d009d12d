# A long replay used up a low disk's reserve

**Seen.** `LastStartScriptsTest.archiveThatFillsLaterKeepsWhatItHasTaken` failed at seed 1 of `70dd2f32`, and passed again once a summary was a few bytes shorter. Both archives were full, workers returned after a long outage, and the log nodes ended full for good. On a disk of 700 KB in place of 768, one seed of 18 failed at `54e8b31e`.

**Cause.** I printed each entry that was logged while a disk was low, with the free bytes. The guess had been reports. In that trace there was none: over half of the bytes were **hashes**. A replica that replays a backlog publishes a hash for every checkpoint in it, so their number grows with the outage and with the strategies. No reserve is large enough for that.

Wider runs showed four smaller ways to the same end:

| What | Why it mattered |
|---|---|
| The lane rested at half of the reserve, but stored nothing below three summaries | With 20 strategies, 11 KB lay between the two |
| The reserve's file gave its room back to everything | The disk no longer seemed low, so ticks and hashes took the room again |
| Reports that had credit still came in | 128 of them took 16 KB |
| Room for a snapshot's copy was kept only after a second's wait for the twin | The log took it in that second. `LoneStateScriptsTest` passed only if a measurement fell at the right moment. |

**Fix.** While a disk is low, `HashThinner` logs one hash of the backlog from each replica whose snapshot waits, and its twin's match. New checkpoints are compared as before, so a lost hash costs only time. The lane rests halfway between the reserve and the floor. The file's room counts only against the floor. Reports are refused while the lane rests, and asked for again. Room for a copy is kept from when the snapshot is asked for.

| Tried for the hashes | Result |
|---|---|
| Drop all of the backlog's | Not built. A replay of hours would free nothing until its end, and all other strategies would wait. |
| Drop one if the committed state shows another waiting | Replay passes dozens of checkpoints within one commit, so 6 seeds of 8 still failed at 700 KB, and 1 of 8 with the levels mended. |
| **Remember in the leader what it has logged** | No failure in 24 seeds, at 640, 700 and 768 KB |

**Test.** `LastStartScriptsTest.hashesOfALongReplayLeaveRoomForTheSnapshots` has 20 strategies and 120 checkpoints. Before the fix, 5 of its first 6 seeds failed. `HashThinnerTest` and `SequencerTest` count the entries exactly.

**What is left.** News of snapshots, and the causes of unanswered intents, must still fit. They grow with the strategies and their open orders, and not with the outage.
