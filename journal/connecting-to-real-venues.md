# Connecting to real venues

A model that tried the product as a new user found no venue whose published rules fitted the settings. The gateway spoke
only FIX 4.4, at one address with one CompID, and demanded market data. Nothing here has been tried at a live venue.

## A login's own settings

`LoginSettings` holds only what differs from the venue, and `cluster.json` leaves out every new key that has its default.
So a node of the former release reads the file until a new setting is used.

A change takes a rolling restart of the two log nodes, as a new venue does. Reading the file while running would spare
the Logouts of that restart. It would also need a second way into the replicated list of logins, beside the `Join`.

**Retiring.** Simply dropping a login would strand its orders, beyond the reach of a halt. `configure` cannot see whether
any rest. An explicit `retired = true` would have left the dangerous edit possible. So `configure` carries a dropped
login over with its addresses, and the gateway keeps it connected for as long as it has orders, or may get a bust of
that day's fills. A strategy that keeps replacing an order there keeps the login until the close.

## Three versions, one book

The state machine stays in the words of FIX 4.4. FIX 5.0 SP2 needs only its BeginString and DefaultApplVerID. FIX 4.2 is a
wrapper around the venue's dialect, which was smaller than expected:

| FIX 4.2 | Becomes |
|---|---|
| ExecTransType 1, 2, 3 | ExecType H, G, I |
| ExecType 1, 2 | F |
| OrdStatus 5 (Replaced) | New, partly filled or filled, by the quantities |
| No TimeInForce for the close | OrdType 5 or B |
| No Password | RawData |

Requests for market data are the same in all three. QuickFIX/J checks each request against the version's own dictionary in
`FixVersionsTest`. The test venue's replies are checked against it too, or both ends could share a misreading.

ExecType J of FIX 5.0 (a trade in a clearing hold) is not read as a fill. No rules were found that say whether it comes
with an F or in place of one, and a wrong guess would book a trade twice. It raises an alarm, and the check of CumQty stops
the login if a fill is missing.

## Venues that only take orders

Accepting an empty `data_logins` was not enough: the risk limits deny orders in a symbol that has no price. Such a venue's
symbols therefore get copies of the ticks of the same tickers at another venue, and that venue's gaps. The copy is made
where the ticks enter the log, so nothing behind it changes. It doubles the log's ticks for those symbols. A link between
two symbols in the engine would avoid that, and belongs with one instrument that has several listings.

## Backups that number in their own way

| Kind | Answer |
|---|---|
| It jumps ahead, as LSE's does by 5,000 | An ordinary gap |
| It counts on from the last application message, as NYSE Pillar's does | `forgets_session_messages` |
| It counts independently, as at Coinbase Derivatives | A login of its own, with the same `sender` |

The second kind cannot be found out safely. Its fills can reuse numbers that the gateway has seen as Heartbeats, and its
Logon may still be high enough to look sound. So the login goes back to the last application message before every Logon.
Doing that at all venues would hide a venue that has lost its numbers before its first order, and cost a replay at each
Logon. So it is a setting. Forty seeds of `SeededFaultsTest` at such a venue, with limited replays too, lost and repeated
nothing.

## A budget for Logons

Pillar locks an address after 100 Logons, and the gateway retried every 0.4 s: about 180 while a venue with a heartbeat of
30 s holds a silent login. A plain doubling would have added up to the whole wait again to that takeover. So the first 20
go at the usual pace, and each further gap is a tenth longer. For four heartbeats the gap stays under a tenth of one, and
after that under 30 s. Each site counts the Logons of both from the log, since the sites take turns. The first version
would have kept a login that breaks every few seconds down for 30 s at a time, so the gap after a success is at most 3 s.

A hard limit for the day was turned down. With 100 a day, an empty budget would keep a login down for a quarter of an hour,
where the venue's own lock lasts a minute.

## What real rules added

Writing down three venues' settings found two gaps that the plan lacked: one CompID at two independent gateways, and a
header field that every request needs and the Logon must not have. `tools.peer.brokers` takes the examples from the manual
itself. Most of Alpaca's specification was read. Of the other two only excerpts were at hand, so their mocks check less
than the venues will.
