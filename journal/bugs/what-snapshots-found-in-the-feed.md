# Five flaws that showed once a feed handler waited for snapshots

The comparison with plain reference books found them, in its seeds with a GLIMPSE server. Each needs a handler that stands still for seconds, which had been rare, or books that become whole again.

| Flaw | Cause | Fix |
|---|---|---|
| After a gap, a strategy heard quotes from after a later loss, dated before it, and then missed trades with no second gap. | A lane with a number that the tape never had goes on from the time at which it asked. The quotes were dated at that time, though the tape's next tick lay beyond a loss. | They are dated no earlier than the loss. |
| Yesterday's quotes stood through a day. | A handler that was stuck from before the open until after the close skipped the opening quotes, and told of no gap. | A closed day whose open the feed has not reached begins with a gap. |
| Messages of one session were applied to the books of the next. | A site without lines took the other's books after the feed had started anew under its name. The old session's packets still waited, under numbers that fitted. | Waiting packets are dropped if a line's last packet has a later number but an earlier time than the books. |
| A session's trades were missed with no gap. | A site without lines took the other's empty books at a session's start. That session then started anew under its name, which only lines can show. | Such a site takes the session's start for a loss. |
| A day opened on the empty quotes of partial books, with no gap. | The gap depended on whether the books were whole when the lane asked, and a snapshot had come by then. | The server remembers until when its ticks were from partial books. |

`ReferenceMarketTest` keeps the seeds that found them.
