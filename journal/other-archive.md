# Rebuilding from the other site's archive

## The problem

Each site replayed only its own log and archive. A site that had lost them could not rebuild a replica, although the other site had every entry.

- **It broke P4.** South's archive is wiped, its worker restarts, and North's replica is spoiled. After 2 s South logged `TrustAlone`, and then fetched the spoiled snapshot.
- **It stalled.** If the spoiled replica was South's own, each rebuild kept it, and the strategy stayed suspended (seed 2040070 on cb769d8b).

**Why the tests missed it.** A trial is a few seconds long, so a wiped archive seldom held anything that a replica still needed. The scripts dropped the log at both sites, where nothing can be done.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never trust a replica alone | The strategy has one replica for good, and a full archive then stops the ticks. |
| Copy the lost segments back into the archive | It restores two copies, but not for an archive that is full, and the rebuild waits for all of it. |
| Have the worker stream from the other site's log node | Workers would cross sites, and each would need to know when to change over. |
| **The log node continues its own log backwards with its peer's** | Chosen. A worker only sees an earlier start, and nothing new is stored. |

Each lane asks its peer four times a second how far back its log reaches, and from where it is not about to drop it. `PeerLog` reads one
piece of about 128 kB at a time, paced by `snapshot_rate`, since the live log takes the same way. `LoneTrust` waits until both sites have said that they cannot keep the start.

Three consequences were not obvious.

- **A silent peer is neither a yes nor a no.** Its readers end after 2 s, because one waiting replica would hold up all that share its stream. But the
  rebuild waits, and does not fall back on the old replica, until the peer answers or is declared gone. So the worker's idea of where the log starts can now fall as well as rise.
- **Withholding `TrustAlone` alone would stop trading.** A site never drops a strategy's last start, so one full archive and one dead worker would pause the ticks.
  That site now leaves the log to its peer, and the status says "one copy".
- **Both could leave it to the other**, since archives fill together. So the question carries the asker's own intent, and only the answer to such a question counts.

## On real processes

The data disks had 64 MB, with 1 MB segments, 2 s snapshots and 60,000 ticks/s. North's worker ran a patched class that changed one word of its replica. South's
worker was killed and wiped, and 32 s later South's 18 MB of archived segments were deleted. Then the worker came back. This was run once with each build.

| Build | Result |
|---|---|
| Before (2925f8b8) | READY with no alert. The changed word was never noticed. |
| After (d803a0b7) | South read the log from North and found the difference within 0.2 s of starting to. Both rebuilt, and the status was READY with `HashMismatch`. |

## What further seeds found

About 65,000 new seeds on d803a0b7 and 8ba22d47 gave two failures.

- **3002989 (d803a0b7): the status allowed a loss that destroyed committed entries.** South had been declared gone, so the witness kept nothing for it. South was back, but had not caught up.
  Only the lag of its standbys said so, and the one strategy was suspended, so it had none. The leader now reports whether it may hold the only copy.
  Comparing the witness's first position with South's last would have been simpler, but the two are read at different moments.
- **3052093 (8ba22d47): the check was wrong.** A halt had reached one worker only, and a read error then destroyed that file. The check excused
  flipped bits and wipes, but had never been told of read errors or lost machines.

A further 8,400 seeds ran with an uncommitted mix: longer trials, small disks, and mostly wipes, rebuilds and divergences. None broke a safety check, but three ended stuck.

In one, each site lost its data disk in turn. A wiped member begins again where its peer's live log does, which leaves a gap after its own archive, and all before a gap counted as lost.
I first took the log for really gone. In fact North's archive reached position 3119, and South's log went on from there. Each site now tells the other of its pieces too,
and a reader changes between them. With that patch alone the seed takes the same course, and holds.

## What remains

- In the other two stuck seeds, one disk had damage in an older segment that the slow read after a start had not reached, and the other was wiped within a second. The guarantees name this case as outside the model.
- A site does not copy back what it has lost. Until its workers hold newer trusted snapshots that log has one copy, as the status says, and losing the other archive too loses it.
  A site that is short of room also does not protect a piece that is of use only with the other's.
- A replica that diverges while its twin is absent is still trusted once both archives are full or lost. The alternative is to stop trading.
