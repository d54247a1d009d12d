# Name ticks between the sites, and pack them for the witness

**Problem.** Each lane sent its own copy of nearly the same ticks to the other site: 26 bytes for each tick of the feed,
and the same again to the witness with a site down. Those were the links that stalled on separate machines.

**Options.**

| Design | Bytes between the sites | What it costs |
|---|---|---|
| Pack ticks by field | about 7 | Some CPU. It needs nothing of the follower. **Built; the witness's form, and the fallback.** |
| A range and a checksum, with the follower subscribing too | under 2 | Every lane reads the feed at both sites, which doubles the exchange's traffic. |
| A range, a bit a tick and a checksum, from the feed that the node's leading lanes already read | under 2 | A miss costs a round trip. **Built.** |
| Store first, order later (Scalog) | under 2 | Not built; see below. |

**Why not store first.** A site's ticks arrive 1 ms before the other site's cut, so their sync would be off the path. But
the cut must itself be durable at two members before an order leaves, and that is again one sync after the same hop. The
recorded stages leave it little else to win: leader to follower took 39 µs more than the link. It would write each tick
once a site instead of once a lane, and it would change every file, trimming, repair and replay. This is an argument, and
I have no measurement of it.

**A bitmap, not a subscription.** The follower could filter its feed by the leader's symbols. Those change at
uncommitted positions, and a wrong guess would fail every batch. One bit for each tick of the feed costs a quarter of a byte
over two lanes, and keeps no state. The leader finds the bits by matching its batch against its own copy of the feed.

**The frames mattered as much as the ticks.** At 10,000 batches a second a lane, a frame's 113 bytes of headers and two
answers of 33 would alone have been 1.8 bytes a tick at the peak. They are now varints and differences. In the simulator
at 200,000 ticks a second (`TickTrafficTest`), all frames between the sites come to 5.6 bytes a tick, which is about 56 a batch. With one
site's feed 2 ms late they come to 9.1.

**A late feed must not slow the other site.** The follower could wait for its ticks, but cannot know for how long. It asks
at once, and then gets packed ticks until its feed has been in time for a while. On a machine with no core to spare the
feed is late so often that naming hardly starts: two such runs gave 6.7 and 7.2 bytes a tick.

**The witness stores what it is sent.** Packing in the log's own format would have touched every reader on the path from
tick to order. So only the witness holds packed batches, with the checksum of the sites' batch, and a site checks that
when it unpacks one. The price is that a batch is no longer the same bytes on all three members.

**Measured.** Three alternating runs of `site-loss.toml`, cut to 18 s and small states, with the open at 6 s (`da51397a` against
`c5e3967d`). The machine could not carry that load on either commit: p50 was 7 ms or worse, orders expired, and the witness was
fed nearly throughout. So these are the figures of the packed form, and they say nothing about p99.

| Bytes for each tick of the feed | Before | After |
|---|---|---|
| Between the sites | 26.1, 25.0, 25.6 | 6.9, 6.9, 6.9 |
| To the witness | 26.5, 26.3, 25.5 | 7.1, 7.1, 6.8 |

Naming's bytes and its effect on p99 have not been measured on real processes with cores to spare.

**Not done.** A node reads the feed once for each lane that it leads. That is once a site with two lanes, and twice with
four. The witness gets a tick once for each lane that wants it.
