# Clients and connectors: finds at `cef51b42`

The scripts that it names are not kept here. It describes its own time; [the state of each find](../bug-round-of-0-7.md) may have changed.

Each script runs from a built checkout's root. It starts six unchanged nodes with a failure timeout of 500 ms, and mock FIX venues on loopback.
It exits with 0 if the product is right, 1 if the bug shows, and 2 if the rig failed. `CONTROL=1` leaves the trigger out, and `VARIANT` chooses a variant.
A script with a calendar closes its session `BOOT` seconds after its start. Keep the default of 70, since shorter ones failed the rig four times.
TC2 ran alone. The others ran several to a cluster, through `together.py`. The causes come from reading.

## TC1. A program that polls for fills misses busts after the close

**It takes no fault.** The market is closed, no order is open, and the venue busts six fills, each with its trade's TransactTime. A program polls
`/api/export/fills` five times a second, and passes each `Twinlane-Until` as the next `since`. It got 7 of 12 rows in one run and 9 in another.
It then held 500 and 300 shares, where the books and the venue held 0. No answer had a gap or a doubt.

With `VARIANT=away` the bust has the present time, and the login is away for 3 s. The poller misses that bust too. So a slow poller loses any bust that is made while a login is away, if it polls meanwhile.

- Promise: "you get each fill once" in `docs/api.md`, and "complete up to one time" in `docs/audit.md`.
- Cause: with a closed market and no open order, `Survey.awaitsReports` is false, and `Survey.reported` gives the lane's own time as the end. The gateway knows that a bust may come. It holds `completeUpToNs` back, and `ReportStream.add` dates the bust from there, which is before an end that was already given out. `Survey.doubt` is silenced by the same test.
- Right outcome: at a FIX venue, the end is never later than the gateway's own.
- Runs: 2 of 2, and 2 of 2 with the login away. Both controls, with the market open, passed once.

## TC2. A hedge that an outage held back trades in the next session

The venue is out of reach before the calendar's close, so a must-send purchase of 500 waits. One other order rests. Both log nodes then die, and return
when the venue's next session is open. The gateway closes day 1, **sends the old hedge, which fills,** and opens day 2 about 0.1 s later. The export gives the fill to day 1.

- Promise: O4, and "no decision trades on a later day, not even a hedge that an outage held back" in `docs/strategies.md`.
- Cause: `Router.handle` and `Objection.to` call a decision bygone only from the logged open of the next day. `Schedule` logs a late close, and then waits in `hasWoundUp` for the resting order's cancel, or for 10 s. Meanwhile the logins connect to a venue that is in its next session. By reading, the length of the night plays no part.
- Right outcome: once the calendar's next session has begun, only cancels of the former day go out.
- Runs: 2 of 2, once with kills and once with pauses (`VARIANT=pause`). The night lasted 5 s.
- **No control has passed.** The first left the log nodes up, and the hedge traded there too. Its venue came back 2 s into the next session and 7 s after the close, while the gateway still waited its 10 s. So a short night needs no lost node. The control now keeps the venue away until day 2 has opened. Both tries of that ended in the rig, because the cluster came up too late. Run it first.

## TC3. A dialect throws on a bust, and the login trades on with wrong books

A dialect turns the broker's own message type into a bust, as `docs/dialects.md` offers. It throws on three such messages. **The login stays open, the books hold 300 and the venue 0.**
There is no alert. One alarm names the first message, and nothing names the other two.

- Promise: X41 ("If a dialect throws, that login alone stops with an alert"), X229, P8 and O14.
- Cause: `OrderConnection.read` gives `ReportReader.onFlaw` the message as it came. Its type is not one of the four that concern orders, so it is passed over, and each type is named only once. By reading, the same befalls a translated report that lacks a needed field.
- Right outcome: the login stops.
- Runs: 2 of 2. With the same messages as type 8 the login stopped, and with figures that the dialect can read all busts were booked.

## TC4. A dialect's translation of TransactTime is ignored

A venue counts TransactTime in milliseconds from 1970, and `decode` turns that into a standard timestamp. The login stops at the first report with "is no timestamp", and the fill is not booked.

- Promise: `decode` can "translate the fields of a report or a reject into standard values" (`docs/dialects.md`, X229).
- Cause: `OrderConnection.read` reads the field before the dialect has seen the message. By reading, `respond` likewise takes BusinessRejectReason as it came, so a translated throttle code causes no pause.
- Runs: 2 of 2. The control, with standard times, passed once.

## TC5. The gateway lets orders rest into a reset, and the login stops

In each variant `configure` accepts the calendar and nothing fails. The next day begins with `LoginStopped`.

| Variant | What happens | Cause | Runs | Control |
|---|---|---|---|---|
| `night` | A timer makes 20 orders a second at night, which the manual allows. The venue answers after 60 ms. Two orders are unfinished when the login leaves before the reset. | New orders go out up to the Logout. `Schedule.closeAlone` shuts a venue before its reset only while another keeps the market open. | 2 of 2 venues in one run | No timer: passed |
| `open` | The reset is at the time of the open. An `atOpen()` order within `logon_before` rests through it. | `Schedule.dawnNs` counts a reset only if it is strictly before the open, but `SessionTable.checkResets` admits one at the open. | 1 of 1 | An earlier reset: passed |
| `auction` | The venue has not ended an `atClose()` order, and the reset is 40 s after the close. The gateway would cancel it after 60 s. | `checkResets` asks for only 20 s, and its advice leads to such a calendar. | 1 of 1 | A day order: passed |

- Promise: F9, and for `open` also X296.
- **This was one run,** since two tries to repeat it failed in the rig. It had a `logon_before` of 1,800 s. The script now has 5 s except in `open`, and that has not been run.

## TC7. The stream gives a strategy's fills out of order after a change of lanes

A strategy trades on three days, and changes lanes each night. Read from its start, the stream gave the days as 2, 1, 3 in one run, and as 1, 3, 2 in another.
No row is lost, so sums are right. A reader that keeps costs or goes by `held` would be wrong. This is the least of the finds, and the manual can be read in two ways.

- Promise: T13, and "Each strategy's rows come in log order" in `docs/stream.md`. The next sentence there allows lanes to mix, but names no exception for one strategy.
- Cause: `OrderStream.poll` steps through the lanes independently.
- Runs: 2 of 2. The control, in one lane, passed once.

## What held

- Three copies of the shipped publisher sent 841 signals through four changes of lanes. None was refused, and each had a number of its own, with none left over.
- A poller of `export adjustments` got every row of bursts of 30 and 40, and also with paused workers.
- After 40 adjustments and at once a `retire` or a change of lanes, the stream had all 40, and `positions.py` agreed with the books. Such a burst took about 3 s to reach the export.
- With a calendar and no order at the reset, days turned and logins counted anew in FIX 4.2, FIX 4.4 and FIXT.1.1.

## Leads

- TC6, which has not been shown: if the last call before a reset finds no venue, or the log nodes are down then, a bust from after the Logout is lost. By reading, `Login.followReset` says nothing, and the books pass for whole. In the script's one run the login never logged out, so that proved nothing. `tc6-missed-last-call-loses-a-bust.py` is mended, and has not been run since.
- A day that `open-market` began on a holiday gets neither `logout_after` nor a last call, since both go by the calendar's last close.
- TC1's cause should also let a plain export at night exit with 0 while a login that has had fills is down.
- A must-send order from before the close can go out within the next morning's `logon_before`. A venue with early trading would fill it before the gateway's cancel.
- A dialect that throws on one must-send order should stop a login again after each `login restart`.
- With TLS 1.3, a site whose client certificate has expired still claims a login before it is refused. With a `logon_gap`, each such claim costs the sound site that gap.
- A client key in the older form `BEGIN RSA PRIVATE KEY` is probably unusable, though the manual asks only for an unencrypted key.
- TLS was only read. No second desk, no fault under the stream or the signals, and no default failure timeout was tried.
