# A firm's own feed, and FIX market data

## The problem

A new leader goes on from the log's cursor, and a batch only names its ticks to the other site. Both rest on two sites giving the same ticks the same numbers. ITCH allows that.
A vendor's two connections do not, and a FIX venue may allow only one. FIX market data got its numbers from the gateway's log, at the price of a commit and 40% of the thread that sends orders.

## Who numbers the ticks

| Option | Verdict |
|---|---|
| Each site numbers its own | Every move of a lane's lead is a gap, and no batch can be named. One login cannot do it. |
| One site numbers, and copies its ticks to the other's handler | A second protocol and a second tape. Lanes can read the far handler anyway. |
| Blocks of numbers that rise from holder to holder | Two holders in a split must never overlap, and a restarted one has no memory. Blocks by time would run out in a long day. |
| **One site serves both, under a random identity for each life of its handler** | The log keeps the identity with the cursor. Any other identity is a gap and a [rejoin](several-feeds.md#one-feeds-silence). |

So no answer rests on there being one holder, and the two handlers of a firm's feed agree by a heartbeat each way, with no log.
The price is a gap at each change of site, even for a source whose sites share message numbers. Aligning the two tapes by those numbers would avoid it, and was not built.

A lane at the other site gets its ticks one way later. FIX market data always did.

## The interface

The decoder is handed bytes and an output, and owns no socket or thread, so the simulator runs it. Ordering needed no second interface: `message(number)` says whether to go on,
and a datagram that was early is kept whole and decoded again. Buffering its ticks instead would have been wrong for a decoder that keeps books.

A source that counts anew would have looked like repeats for ever, with its heartbeats keeping it alive. So heartbeats bear the next number, and a second of only old numbers ends the connection.

## FIX market data

I first meant to give FIX the same two-party turns. But the gateway's logins carry much that was learned from venues: a budget of Logons across both sites, the back-off after a refusal, maintenance, and seizing.
So the gateway's log still gives out the login, and only the socket moved. The gateway writes the Logon and judges its answer through a tunnel, so passwords and dialects stay where they were.
The handler shares the numbering, serving and rejoining with a firm's feeds, but not their `FeedDecoder`, which has no place for logins or for symbols that are listed during the day.

The gateway still logs the venue's time ten times a second, which keeps its clock and its status as they were.

A handler needs a port, and the former release cannot read settings that have one. So a cluster that exists keeps the old path until its operator sets `data_handlers`, and that path cannot be deleted yet.
Both run one `DataSession`.

## Speed

`FixDataBenchmark` times one thread from bytes to ticks, for 8,000 symbols. These are CPU times on a crowded machine, two rounds each.

| ns a tick | One entry in a message | Twenty |
|---|---|---|
| Before | 2,285 and 2,673 | 1,132 and 1,295 |
| The book by the request's number, a flag for "followed", and a side's only entry changed in place | 1,859 and 2,099 | 921 and 1,087 |

What remains is mostly cache misses: a side is five objects deep. Philadelphia's parser takes about a fifth. A message still makes about 100 bytes of garbage, and a trade a record and a string.
