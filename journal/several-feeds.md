# Several feeds in one lane

## The problem

A lane had one cursor into one feed. So a cluster had one ITCH handler, on one thread, and only with one venue. Several venues needed FIX market data,
which went through the gateway's log: `orders.toml` carried 153 of its 100,000 orders a second.

## Where the feeds meet

Only the last option was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| A merger before the lanes that orders all ticks by time, so that both sites give one numbering | It must wait for the slowest feed. A quiet ITCH feed proves its time once a second. |
| A merger at one site that numbers ticks as they come | Every tick of the site passes one thread, and one more wake-up. Its loss is a gap in every feed, though each handler has the ticks. |
| A lane for each feed | A lane is a set of strategies, and a strategy needs several feeds. |
| **The lane's leader takes each feed's runs as they come, and the log keeps a place for each feed** | The log is already the one place where an order is chosen. |

A logged run needs its feed's number, for the cursor and for naming its ticks to the other site. The day's bits of the sequence number would have left four years of days.
The top byte of the run's `covered` was always 0, so old logs read as feed 0.

Feed 0 stays the venue's stream. With named feeds it has no ticks and gives only the opens and closes, so the rule that an open parts two days' reports did not change.
A `[feed]` of an earlier release stays feed 0, since its lanes' cursors are in that numbering.

## One feed's silence

`FeedSilence` stops all strategies of a lane. A silence for some symbols would need a flag for each symbol in the replicas' hashed memory, and a rule of replay.
Several FIX venues already told one venue's silence as a gap, which marks each symbol's price as old. So a gap now carries its feed's symbols.

A gap alone is not enough, because a late tick would make its price look valid again. So a feed that is silent or late is given up, and the lane takes nothing from it.
To come back, the lane asks for the present quotes and the number at which they hold. I first planned to drop late ticks while reading on. Then the quotes would have had to arrive
at exactly the lane's cursor, which a busy feed never allows. A lane that stands still can jump.

The same step serves a change of numbering, a feed that is added at noon, and a handler that served past a close which it had not heard of.
The lane asks only for quotes from after its last logged tick, so no trade comes twice.

Those quotes must include [the empty sides](bugs/rejoined-feed-kept-emptied-sides.md).

## A site that lacks one feed

A lane used to move to the site that hears the feed. With feed 1 heard only at North and feed 2 only at South, no site would do, and a feed that is dead at both would make both unfit for good.
So a lane and its tap keep a link to each site's handler, and read the nearer one that serves. That also let sources with no shared numbering do without a copy of their ticks at the other site.

## Backlogs

Ticks that are in time never wait. In a backlog, a run waits while another feed that has more to give is over 10 ms behind it.
That failed its first test by 988 ms. After a pause of the lane's own process, each socket holds a second of runs and old heartbeats, and the first is read whole before any other shows a backlog.
Now nothing passes that lies over 100 ms beyond what the last poll knew, and after a poll that comes that late, every feed counts as behind for 100 ms. Pings would measure the same, at 400 more messages a second on each link.

## Changing the feeds

The places are kept by number. I first allowed feeds only to be added at the end. A venue that gives up its data logins would then have needed a dead feed for ever.
The entry now has a hash of the names and symbols, and a leader with other settings logs a gap for all symbols and rejoins every feed.

## Left

- Each lane sends the witness its own packed ticks of named feeds. One copy for each log node exists only for feed 0.
- A handler's delay has no say in where a lane is led.
- One ITCH feed cannot price a ticker at two venues. That takes two feeds on the same lines.
- A lane that rejoins makes the handler scan its tape, for a few milliseconds.
