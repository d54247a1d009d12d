# The gateway's leads

Models that tested the gateway left leads that they had no time for. A model tried each against the code, on the gateway's
simulated pair of sites. "Read" means that it was judged from the code alone.

| Lead | Verdict | Test or fix |
|---|---|---|
| An unasked ExecType 5 changes no books | Mended before | `OrderStatesTest` |
| A replace that only a fill answers | Mended before | `CheckedReportsTest` |
| A restatement or a bust hides a skipped fill | Mended before | `CheckedReportsTest` |
| ExecIDs and OrderIDs that start anew | Mended before | `CheckedReportsTest` |
| A late fill of a forgotten order | Fixed | [OLDID](../bugs/oldid-late-fill-of-a-forgotten-order.md) |
| A repeated or late `login restart` | Fixed | The same number again is refused once it is in use. `SessionQuirksTest` |
| A cancel bears a changed account, or a new ticker | Fixed | It bears those that the venue confirmed for its order. `SessionQuirksTest` |
| `tags` overwrite an order's terms | Fixed | 38, 44, 54 and 55 are refused, and 59 changes only a day order. `VenueTableTest`, `SessionQuirksTest` |
| A tick's timestamp pulls the clock | Mended before; read | The lead is given back, as a report's is. |
| `giveBackRefutedLead` makes orders look young | Fixed | The logins' round trip counts as slack. `GatewayClockTest` |
| A venue that needs over 3 s for a Logon | Fixed | The limit grows. `SessionQuirksTest` |
| A recall has no date | Fixed | [TI3](../bugs/ti3-late-recall.md) |
| A rate of 1 to 3 leaves no room for orders | Fixed for 2; 3 worked | Fewer TestRequests. A rate of 1 needs a heartbeat of over a second. `ThrottleTest` |
| A bust that bears its fill's time holds the books back | Fixed, for a status too | `CheckedReportsTest` |
| Control characters in IDs, and Text beyond ASCII | Fixed | IDs show their pictures, and Text is read as UTF-8 or Latin-1. `SessionQuirksTest` |
| A report quotes another login's password | Fixed | `SessionQuirksTest` |
| An alarm for each late answer to a question | Fixed | `CheckedReportsTest` |
| One venue's close cancels nothing, and its hedges go in the next session | The first mended before, the second fixed | [TD5](../bugs/td5-the-day-turns-in-mid-session.md) |
| The gateway stood still after its check of the age | Narrowed | [K105](../bugs/k105-orders-wait-behind-the-check.md) |
| A refused cancel leaves the orders of a suspended or late strategy | Mended before; read | All of the gateway's cancels are repeated alike. |
| A resend passes the throttle | Mended before; read | `OrderConnection.writeAgain` |
| Refused cancels loop where no rate is set | Mended before; read | Two go, and then the gateway's own backs off. |
| Heartbeats in place of withdrawn orders pass the rate | Open; read | Each takes a number that the throttle has counted. They can still bunch behind a slow commit. |
| `close-market` passes an unlogged order, and a large outbox in doubt is slow | False from version 4; read | Nothing is written before it is logged. |
| The refusal of a cancel that was settled as accepted is ignored | Fixed; open for a replace | The order is cancelled again. `CancelDutyTest` |
| A pending request is asked after only once | Fixed | It is asked after again once its order has ended. `PendingRequestTest` |
| A cancel refused with OrdStatus 8 and no reason never ends its order | As designed | Some venues mean only the request. An alert names the order, and `settle` ends it. |
| An acceptance at another price is booked at the price asked | Open; read | Fills bear their own prices. |
| The watermark passes a late report on a login that is down | As designed | It is booked later, so no poller misses it. See [TB6](../bugs/tb6-late-fill-loses-its-time.md). |
| One unanswered request holds back `export` for all | As designed | It may have traded, so the books say that they are incomplete. |

## The specification's cases

`OrderStatesTest` has the order state matrices that a day order can meet. Its new rows found nothing. Those for orders that
last several days, and for orders by cash amount, do not apply.

`SessionCasesTest` found two needless stops, both fixed: a SequenceReset that goes back, and a Heartbeat whose time cannot
be read. The gateway departs from the session cases in three ways. It sends no Reject. It closes a broken connection
without a Logout. And it stops at a reset that skips numbers, since fills may be among them.
Both tables were written from a model's knowledge of FIX 4.4, without the text at hand.

`MassCancelTest` ends 150,000 orders by a halt and by the close, in the replicated state alone. It took
[a share of the rate](../bugs/tj8-halt-takes-the-whole-rate.md) for others to trade on.
