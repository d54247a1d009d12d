# A simulator of whole clusters

## Problem

The promises span the log, the emitter, snapshots and the exchange, and break only under two or three faults at once. A run
of real processes takes seconds and cannot be replayed. We wanted 100,000 replayable runs in minutes.

## Choices

**Production agents on one thread.** Threads with a seeded scheduler would also cover races between an agent and its jobs.
We did not build that: a job runs at one instant, and a crash unwinds it from inside any disk call. The real host's tests
have to cover the rest.

**A pause inside a round** cannot suspend the one thread. The round runs on, its frames are held, and the node's clock
skips to the end of the pause. The first version only held the frames; see below for what that missed.

**Checks watch frames and hooks,** not statuses. A send is judged at the instant of the emitter's decision, so the check can
demand that no later grant is committed, which is stricter than the 3 s promise.

**A planted divergence writes a word that no strategy uses.** The word marks every copy of the spoiled state, so the
checker needs no record of which snapshot came from where. The price is that it never changes an order.

## Cost

The first run cost 0.19 CPU-seconds a seed under a profiler. We expected the reflective codec to lead; it took 2%. A fifth
went to `HashMap.clear` in the fake disk, whose table had grown to the size of a preallocated segment and was cleared at
each sync. A seed now costs 0.06.

## Aiming

Drawing a moment and a fault afresh each time reached the dangerous states too seldom. Now a seed repeats a few ambushes,
half the seeds get one from a short list of classics, faults are denser and the witness's quota is smaller.

| Seeds in 500 that saw | Before | After |
|---|---|---|
| an order rejected for a stale epoch | 6 | 32 |
| a cancellation made void by a grant | 1 | 13 |
| an order sent again in a later epoch | 39 | 69 |

The denser faults at once found the lost jar and the over-eager trim in [bugs-simulator.md](bugs/bugs-simulator.md).

## Does it see mistakes?

The first 1,000 seeds found almost nothing, which could as well mean blind checks. So we removed 17 rules from the product,
one at a time, and ran up to 3,000 seeds on each. Ten were caught, the slowest at seed 646. Two misses were the simulator's:

- Linked legs judged one by one. The clock stood still within a round, so the legs always got the same verdict. With the
  pause inside a round it fails at seed 602.
- A void cancellation that counts. The next emitter nearly always cancels the same intent. Comparing outcomes with the
  log's own records catches it at seed 239.

Five stayed unseen: committing an older term's entry at the leader or at the follower, voting for a worse log (the pre-vote
hides it), keeping an earlier life's announcement, and the rule for intents below the last taken. Each does harm only after
further faults in a narrow order, so scripted tests hold them.
