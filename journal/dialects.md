# Dialects, raw messages and certification

## A dialect edits standard messages

The first plan had a dialect write each message and emit the events of each report. Every adapter would then have to get chains, totals and pending states right, and the gateway's events would be a public format.
Brokers mostly differ by a few fields. So the gateway words the standard message and the dialect edits it, and on the way back it gives a view of the report as the standard would word it. The gateway's checks
then hold for every dialect. The price is that a venue with other message types needs a change to the gateway.

## Where the raw messages go

| Option | Against it |
|---|---|
| Read them from the gateway's log | It has no index and no backup, and it never held the outgoing bytes. |
| A message file at each holder | A lost site takes its half along, and `explain` would scan gigabytes. |
| In the report's details, with the request attached to its answer | Size |

The last was chosen, since the trail then replicates, indexes and keeps them with no further code. In one lab run of 18,700 reports, the unpacked trail took about 640 bytes a report, against about 150 at the simulated exchange.
The lanes' logs grow likewise. A request whose answer comes on a later connection is not kept.

## Certification runs on the cluster

A client of its own would need a second session layer, and would certify that and not the gateway. It would also spend the logins' sequence numbers. So `venue certify` deploys an ordinary strategy, and reconnects the logins
under it. Its takeover step first passed even when every order was rejected, because it counted any answer; it now counts only rounds with no rejection.

## Auctions at the simulated exchange

A feed shows no auctions, so a symbol's first and last trade stand for them. No order can be sent before the open, and the first trade may come within a millisecond of it, so an order for the open is judged by when it was decided.
A market order for the open in a symbol that never had a price is still denied. Letting it pass would put it beyond every limit on value.
