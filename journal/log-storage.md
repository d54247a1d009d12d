# Segments hold batches and nothing else

**Problem.** After a power loss, any subset of the last write's sectors may be on disk, so a sound batch after a bad one
does not prove damage. A restart also needs the commit position and the floor, and must not read tens of gigabytes to
find them. Truncating a log must survive a crash halfway.

**Options for telling a torn tail from damage.**

| Option | Verdict |
|---|---|
| A mark at the start of each group commit | Not built. Files would differ between members, so a peer's copy would not fit over damage. |
| A separate file with the synced length | Not built. It needs a second sync for each write. |
| Each batch names the leader's commit position and floor | Built, at 12 bytes a batch. |

A gap that a later batch shows to be committed is repaired in place, whether it was torn or damaged. Any other gap ends
the log, and the sync counter or the restart rule decides whether something was lost. A start reads back only to the
commit position: 313 ms with 64 MiB segments, in one run on a busy machine.

**Truncation is the creation of a file.** Zeroing a tail can itself be torn, and would then look like damage. Instead a
new segment overrides older ones from its first position on. Uncommitted batches always stay in memory, so the disk is
read only for batches that cannot change, and readers need no lock against truncation.

**Preparing segments.** A site fills its next segment with zeros, 256 KiB at a time. Under the load and the noise
described in [log-witness.md](log-witness.md), p99 from append to commit was 6.7 to 7.8 ms with that, and 9.4 to 26.5 ms
with growing files. The witness prepares nothing, since each skip starts a segment.

**Wrong guess.** The pool of free memory chunks was first capped at four. A flight recording showed new 256 KiB chunks
being allocated under load, since the witness frees all of its chunks at each skip. The pool now holds as many as
the memory setting. The agents' threads still allocate 45 bytes a batch at the follower and 110 at the leader. That
grows with the number of frames sent, and has not been traced further.
