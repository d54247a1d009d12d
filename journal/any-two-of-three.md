# Commit on any two of three, and go round a slow link

**Problem (E2, E7).** Every commit needed the leader's disk, and a site fed its workers only what it had synced itself.
A disk with 100 ms syncs therefore made every order 100 ms late or worse, though two healthy members stood by. A slow
link between the sites was as bad: the leader committed with the witness, but the emitters are at the *other* site. A
lost packet, which holds TCP for 200 ms, was taken for a split after 60 ms. The tests missed all this because they asked
only that the log was safe during a fault and live after it.

## Who may count what

| Rule | Result |
|---|---|
| Any member counts any two claims, also those of the two others | **Unsafe.** Spin loses a committed entry in 5,296 states (`M_COUNT_TWO_OTHERS`). |
| The same, with each claim naming the life of the third member that it has heard | Safe by argument, but a new field and a subtle rule. Not built. |
| A member counts itself and one other, and takes anyone's word for a commit | Holds in all four settings of `commit.pml`. **Chosen.** |

The first was my first design, and it is what Raft's literature suggests for a leader that writes in parallel. It breaks
here because a disk may also be *lost*. The follower acknowledges an entry and loses its disk. Its next life hears the
witness, which only then gets the entry. The leader counts both acknowledgements, commits, and crashes before its own
sync. The follower now hears the leader too, and has recovered without the entry. A member that counts itself cannot
forget what it counted.

The chosen rule costs a leader with a slow disk one more millisecond to hear of a commit. Its own workers are the standbys.

Because the follower and the witness commit by themselves, a slow disk is no reason to move the lane: the time to commit
is the witness's round trip whichever site leads. The lane moves only when the disk is 3 s or 16 MiB behind.

## A slow link between the sites

| Design | Cost of a stall |
|---|---|
| Move the emitters to the leader's site | A lease's end and a takeover each way, for every stall |
| The witness forwards each frame as it comes | Not built: after one dropped frame the follower has a gap, and on a steadily slow link never joins the stream again |
| The follower asks the witness when it notices | One more round trip to the witness at each onset |
| The witness streams from its own log whenever it is fed | The witness's round trip, and nothing moves. **Chosen.** |

I tried to spare the witness by relaying nothing to a site that waits for its own disk. That site's commits then took 392 ms
instead of 13 in `SlowPartsTest`: the leader's window to it opens only with its syncs, and the relay is what feeds it.

The owners' messages take the same way, numbered, so leases are renewed through a stall.

Feeding the witness always would remove the 4 ms that an onset costs. [It was measured before](log-witness.md) and
costs more in the tail, so the witness is still fed on demand, but for a second once it has been needed.

The tie-break now waits 215 ms, just over TCP's shortest resend. I wanted 1 s, which P5's 3 s would allow, but the
simulator holds a split to 8 failure timeouts, and that check stays. A link with 1 s stalls then had a tie-break at
each, so the choice is kept longer each time.

Simulated, on the reference links (`sim --seeds 2 --slow`), with the leases of that time, which had not yet changed:

| Slow part, 5 ms to 1 s, four patterns | Cases within 5 ms of the best way | Longest wait up to 200 ms of slowness |
|---|---|---|
| A log node's disk | 24 of 24 | not noted |
| The witness, its disk or a link to it | 48 of 48 | not noted |
| The link between the sites, both ways | 22 of 24 (the misses are 1 s stalls, before the tie-break's back-off) | 15.4 ms |

## Heartbeats behind ticks

A second connection for control would need the proof of a peer's present life twice, and a handover relies on the
order of one link. Instead the queues are bounded: a link takes batches only while under 256 KiB is queued, where it was
8 MiB, and the kernel holds at most 256 KiB unsent (`TCP_NOTSENT_LOWAT`). I did not measure this on a throttled real link.
