# Keeping the log for a replica that is not there

## The problem (A1)

A snapshot is trusted only when both replicas have agreed at or past it, and the log was trimmed only below trusted snapshots. So one
dead worker stopped the trimming of its lanes at both sites. Both log disks filled in the same second, and both log nodes stopped, again
at every restart. A suspended strategy did the same, and a lane with no strategy kept everything on purpose. `move` and `drain` could
not help, since a move began with a new trusted snapshot.

**Why the tests missed it.** In the simulator every worker came back within seconds and every full disk emptied itself. The soak had
no dead worker. One test even required that the log stays while a twin is down, and nobody asked for how long.

## Options

| Option | For | Against |
|---|---|---|
| Trust the survivor alone once its twin has been absent for some minutes | The smallest change. A returning twin only fetches a snapshot. | A divergence during the outage becomes permanent, which narrows the fault model. It does nothing for two dead twins or a suspended strategy. |
| Stop the feed when the disk is low | Loses nothing | One dead standby stops all trading. |
| **Trim anyway, and let workers replay from the archive** | Trust keeps its meaning, and every cause is covered. | A long outage means a long replay, and the archive is finite too. |

Only the third was built. The first stays as its last resort, since no disk is endless:

1. The log stays on the data disk until it has taken half of the room there. Until then nothing has changed, and a wiped log node
   still gets all of it from its peer.
2. Beyond that it goes to the archive, where nothing that a replica needs expires by age. A worker prefers its twin's recent snapshot
   to an old one of its own, so a site that was gone for days does not replay those days.
3. If the archive is about to drop it for lack of room, or has lost it, and one replica has run alone for 2 s, a log node logs
   `TrustAlone`. That replica's hashes count until it holds one new trusted snapshot, and then comparisons are needed again.

`LogHeld` gives the time left from three snapshot intervals on.

On real processes, with 64 MB data disks, 1 MB segments, 2 s snapshots and 60,000 ticks/s, a worker was killed for 60 s. The data disk
stayed between 35% and 40% full while the archive grew by 100 MB. `drain 1` then took 9 s without the dead worker, and the status was READY.

## A rebuild after the log was dropped

Seeds 1401994 and 1404357 (on a5b59ebe) left a strategy suspended for good. In the first, the trusted snapshots stood at 67 and 92, full
archives had dropped the log up to 500, and an operator's rebuild made both workers free their replicas. South's untrusted snapshot at 670 was
never tried. No scripted test had combined a rebuild with a dropped log.

| Option | Verdict |
|---|---|
| Refuse the rebuild when nothing trusted can be continued | It misses a mismatch, and a drop that follows the order. |
| Fall back on untrusted snapshots only | The live replica is often the only state past the drop. |
| **Keep the old replica and its snapshots until the new one has come as far** | Chosen. The strategy takes twice its memory during a rebuild. |

If no trusted start is left, the worker goes on with the old replica, or after a restart with an untrusted snapshot. The suspension
still ends only with agreement. After a mismatch such a replica is not trusted alone until an operator orders another rebuild or declares a site gone, since it may be the wrong one.

My first version kept only the replica. `RebuildScriptsTest` showed that a rebuilt replica deleted the untrusted snapshots as soon as it was
loaded, and then lost its log. So its snapshots now begin only when it has caught up.

With the fix, 1401994 holds. In 1404357 the strategy that was stuck recovers, but the run takes another course and loses a different one: the log is dropped past all of its
snapshots, and then both of its workers crash. No rebuild can help there; only keeping the log can.

## Keeping a running strategy's log on a full archive

That was the root: the lane trimmed half of its log whenever the data disk was short, whatever the archive could take.
Now, while the archive is short too, nothing is trimmed past the last trusted snapshot of a running strategy. Workers are asked for snapshots
at once, so trimming normally goes on. If they cannot take any, the ticks pause. Both seeds held on their old commit with a first version of this rule,
which kept only starts from the last three intervals. They were not run with the final one, since seeds have shifted.

With that first version a log node on a 768 kB disk stopped for lack of space at every restart. The trimming had hidden three ways past the reserve:

| Cause | Fix |
|---|---|
| Ticks that the feed had been allowed while the disk had room were logged whatever was left. They took the 96 kB reserve in about a second. | The leader passes over them, and asks for them again when there is room. |
| Each new term writes an entry, so the full node stopped again after each election: 59 times in one script. | A member does not stand unless a block fits. |
| One frame of a catch-up can be larger than the last room. This was found by reading, and no test isolates it. | A member refuses a frame that does not fit. |

My wrong guess was that the last room was too small for a summary and a ballot. A larger one changed nothing.
`healthyStrategyKeepsItsLogWhileNoDiskHasRoom` fails without the rule. No earlier script had taken away the room of the archives, the log disks and the workers together.

## Never dropping a strategy's last start

That rule left three holes, all of them known and written down as limits:

- A strategy that was suspended, or had no replica, kept its log against a full archive only for three snapshot intervals and 5 s.
- The rule governed what left the data disk. Log that had gone to a roomy archive still expired when that archive filled later.
- While ticks paused, clocks, checkpoints, hashes and lease confirmations went on using the reserve. Once it was gone, the entries that free the log no longer fitted.

The tests had missed the first two because the only script with dead workers and full archives ended within the three intervals. `LastStartScriptsTest` has a script for each. A mutant showed that the second one proved too little at first: an archive that was cut down only once lost nothing that was needed. It now shrinks by steps.

| Option | Verdict |
|---|---|
| Drop the log of a stuck strategy, so that the others trade on | It was the old rule. The system then destroys state to save time, and cannot know which matters more. |
| Keep only the stuck strategy's own entries | Needs a second, filtered store, and a strategy on busy symbols keeps most of the log anyway. |
| **One position that nothing may pass, and ticks pause** | Chosen. `LastStarts` gives it, and trimming, expiry and dropping all obey it. The operator decides, by `retire`. |

The price is that one strategy can stop its lane, after the data disk and the archive have both filled, with `LogHeld` counting down all that time.

Keeping the log made three more things necessary.

| Problem | Fix |
|---|---|
| A pause of two simulated minutes used up a small disk's reserve, and the lane never resumed. | With half of the reserve gone the leader logs no routine. It logs a checkpoint only when a snapshot waits for agreement and both replicas run. Spacing checkpoints ever further apart would be simpler, but the recovery would then take as long as the pause. |
| The site with the smaller disk filled completely. It could then not store the entries that said that its log might go. | A site that is low and behind takes the other site's word for the lowest position needed. |
| On real processes, a strategy that was retired with both workers dead lost its log as intended, and then kept `LogHeld` and `SiteCannotBeLost` raised. | The lane logs `Abandon` for it, and its workers stop trying to load it. |

On real processes, with 32 MB data disks, 24 MB archives and 200,000 ticks/s, both workers were killed for 35 s. The data disks stood at 94% and 88% from the tenth second on,
and `LogIrreplaceable` named both strategies. One was retired. The other traded again when the workers returned, with no more room given. In a second run, with `Abandon`, neither alert stayed.

Returning workers cancel hundreds of expired intents at once, and in one seed those used up the reserve before the snapshots were logged. So reports and cancellations wait too.

What remains: a site whose data disk is completely full feeds its replicas nothing more. They still count as running, so no later snapshot is agreed, and the site cannot free its log.
Nothing is lost and the alerts stand, but ticks stay paused until that site is given room. `siteThatCouldStoreNothingMoreLearnsThatItsLogMayGo` ends so with 2 or 3 of 14 seeds, though not with the one that it plays.
Those seeds also showed such a site's workers repeating `SnapshotsHeld` until the leader's reserve was gone, so a leader that is low now drops repeats. Pausing ticks before the other site is full would end the stall,
but would also let one site's full disk stop all trading. A worker whose snapshots keep failing can wait two minutes before it tries again.

If the full site stays behind until the witness is at its quota, nothing commits, not even `retire`. The way out is more room, or `site-gone`. `positions` says INCOMPLETE for good once a strategy is abandoned, and names it.

## Moving without the dead worker

| Option | Verdict |
|---|---|
| Trust the survivor, and move as usual | Quick, but copies an uncompared state to both new workers. |
| Give each site a host of its own, and replace only the dead one | Worker numbers pair up in the granter, the planner and every status. A dead worker that returned would also delete its snapshots, perhaps the last ones. |
| **The new worker speaks for its site while the host there is absent** | Chosen. Nothing is logged for it: the log node says who is absent. |

The new workers start from the last trusted snapshot and replay, so the survivor is checked over the whole outage. A test plants a
divergence in the survivor while its twin is dead, and the move exposes it. The price is the replay of the outage.

## The status promised too much (A4, A5)

`Cover` asked only whether the other site's log was in touch and its replicas had caught up.

- **A4.** Jars and data sets lie in the archive directory, and a new log machine fetches them after it has begun to serve. Nothing
  reported that. Looking for the same kind showed a second hole: a new log node fetched only the files in force, though a trusted snapshot
  from before an upgrade needs the earlier ones. The lane now remembers replaced files until every snapshot is past them.
  The simulator wiped only one site's archive in a run, so the second copy was never needed.
- **A5.** A site that was back from `site-gone` could run from memory while its only trusted snapshot lay below the log. If the other worker
  was then wiped, that one had nothing to fetch, and the survivor nobody to agree with: a deadlock. The simulator had found it, and its
  limit on losses was changed in place of the product. Now the archive usually has the log, such a worker takes a snapshot at once,
  the status says "one copy" until then, and `TrustAlone` ends the deadlock.

The limit on losses is again what it was before seed 808162. The rule from seed 820691 stays: a log member with known damage counts as lost.
There both copies of a segment were really gone, and the status had said that the site could not be lost.

Seeds 808162, 820062 and 822073 pass, but that proves little, because any new fault changes what a seed draws. So I ran 1,200 seeds with only
`site-gone`, wipes, rebuilds and the loss below, and mostly 100 to 400 ms of archive. All held, two of them by `TrustAlone`.
With that entry taken out, seed 681 ended in the deadlock.

## Taking the status at its word

A new fault asks for the status until it says that a site or a machine can be lost, and then destroys it, data and archive, whatever
the simulator's own limit thinks. It holds back only for damage that no node can know of yet. In that campaign it struck 1,855 times,
306 of them where the limit would have refused.

It found a fault within 59 seeds. For one lease a worker that had just been wiped still looked ready in the log, so the other site "could be
lost", and with it the only state. `Cover` now also needs the twin itself to answer, and to list the replica. That covers
suspended strategies too, which it used to skip.

My own wrong guess: I first judged "no snapshot is usable" by the better of the two sites' entries in the log. But a wiped worker
that cannot start never corrects its entry. Only the running replica's word counts.

## A spoiled replica that was trusted alone

Seed 1609861 (on 25aad62d) broke P4. South's full archive had dropped the log up to 200, and the trusted snapshots stood at 33. An operator's
rebuild made South's worker free its good replica, and it could load no other. North, whose log was whole, was spoiled as it replayed.
South's log node took its own worker for absent and logged `TrustAlone` for North, and South then fetched the spoiled snapshot.

Keeping the old replica through a rebuild (4b27f507) ends this sequence. With that commit alone on 25aad62d the seed takes the same course up to the rebuild,
the twins are compared, and it holds. `replicaSpoiledInARebuildIsComparedWithATwinThatLostItsLog` fails on 25aad62d with the same message. The earlier rebuild scripts dropped the log at both sites, never at one.

That left the kind open. If one site had lost the log behind every trusted snapshot and its worker restarted, nothing was left there to compare.
Seed 1707160 (on dbb8d5d3) came to this through a full archive. Keeping the old replica had a price too: seeds 1702963, 1705509 and 1706902
(on 988d41f6) and 2040070 (on cb769d8b) ended with a strategy suspended, mostly because South kept a spoiled replica that it could not rebuild.
[Reading the other site's archive](other-archive.md) ends both.
