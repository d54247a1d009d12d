# The FIX test venue, and reading market data

The gateway's promises are about what a venue sees, so they must be judged by a venue's record, from a peer that shares none of the gateway's code.

## The venue

| Option | Why not, or why |
|---|---|
| A FIX front on the simulated exchange | It would have had the journal, the lab's disk faults and the record for nothing. But `Gate` fences and deduplicates, which are the two things that this venue must not do. |
| The engine's message store as the record | It is consistent with what was sent by construction. But a reply that `report_delay` holds back is not in it, so a kill would lose consumed orders, and a cancel reject has no terms. |
| **A journal of its own, written before each reply** | Each reply is a function of one line, so a restart sends what the store lacks, and raises the store's incoming number to the last request in the journal. |

It reuses `LocalExchange` and `Market`, under order numbers of its own, so no ClOrdID is ever compared with another.

P5 needs the site of each order, and both sites reach the venue through the shaper on loopback. One port for each site does not fit the engine, which binds a session to one port. So the shaper dials from 127.0.0.2 or 127.0.0.3,
and the venue goes by the address, as real ones do. A custom tag would have let the gateway write its own evidence.

**A wrong guess.** The record shows a replace as its OrderQty less what had filled, which was meant never to exceed the intent. The first demo broke P1 three times in 2,999 orders: a replace had come after its order's last
fill, the venue had forgotten the order, and so it subtracted nothing. It now remembers the fills of the last 100,000 ended orders.

**Its own delays count against the sender,** since it stamps an order when it handles it. Two of them broke P7 on a machine with three times as much load as cores. With the engine's one thread for all sessions, orders waited up to 1.8 s behind
12,000 requests for market data; with a thread for each session the worst was 0.8 s, still over the limit, and the rest of that wait was not traced. And a cold venue took about 12 ms for each order of its first second, so it now warms itself
before it listens. Each figure is from one or two runs.

## Market data

The request is for the top of the book, but venues differ in whether they heed that, and in how they address an entry.

- Keeping a book by price for everyone fails at a venue that shows only the top and never deletes: a worse bid would stay hidden behind the old one. Overwriting the top for everyone fails at one that sends depth.
  So a venue is taken to show only the top until a snapshot or a position shows more. One that sends depth without positions after empty snapshots is misread; none was seen.
- A time in whole seconds would make orders up to 1 s too old, against a usual limit of 0.5 s. SendingTime serves then, and for snapshots, whose quotes may be hours old and still hold.
  An old time with a fraction is believed, since a delayed feed must not look fresh.
- One request for each symbol costs more messages than one for all, but a refusal then names its symbol.

## Tried on real processes

Besides the demo, a cluster made from the archive traded at a second venue of about 100 lines of Python, written from the standard. It had TLS with its own certificate, passwords, snapshots alone, pending states,
fills with no acceptance, session Rejects, party groups and 1,200-byte texts. A wrong password showed as `LoginDown` with the venue's words, an order that it swallowed raised `OrderUnanswered` and was ended by `settle`,
and after a site was killed the positions agreed and no ID had come twice. No password was in any node's data or output.

## A long journal

After three minutes at 1,200 orders a second, five labs of six ended with no record. A status with positions read the whole journal, and the lab gives a status 3 s before it takes the venue for dead. The venue now keeps its positions as fills happen.
