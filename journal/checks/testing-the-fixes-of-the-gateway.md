# Finds in the new fixes of the FIX gateway

The scripts that it names are not kept here. It describes its own time; [the state of each find](../bug-round-of-0-7.md) may have changed.

The scripts start unchanged nodes beside a mock venue. Run one from a built checkout's root as `PORT=17000 path/to/ends.py CASE`.
Each find showed in one run of one. No fix of these finds was rerun, and nothing was run on 0.6.0, so "new" comes from reading.

## Shown on real nodes

| ID | What happens | Cause | Control | Script | State |
|---|---|---|---|---|---|
| BG1 | **Fills count twice: the books hold 300, and the venue 190** (P8). A drop copy with ExecIDs of its own is removed from the settings, and a log node restarts. The order had had a bust. New. | The Join clears `isDropCopy`. `CopyJudge.settles` then takes that login's kept copies for an order login's doubted fills. By reading, a forgotten order does the same. | Written, not run | `retire.py`, at `d50de4522` | Open |
| BG2 | A bust that only the drop copies tell is neither booked nor named after 25 s, while another order's replace is pending on that login (P8, O14). Only `OrderUnanswered` shows. | `CopyJudge.isReadPast` uses a time that the oldest unanswered request caps. | Passed | `copies.py bust`, at `d50de4522` | Open |
| BG3 | **45 s after a halt, 201 of 203 orders rest on the healthy login** (H6). The venue had dropped 217 orders of a lost login, at a rate of 20. New. | Endless rounds of cross cancels took the whole rate. | Passed with 62 dropped | `ends.py starve`, at `be75c8964` | `8dcab631b` is meant to fix it |
| BG4 | A replace arrived, and its confirmation was lost. The cross cancel names the old ID, the venue calls that cancelled, and the order rests on (X272). New. | The status Cancelled ended the tries. | Passed | `ends.py superseded`, at `be75c8964` | As BG3 |
| BG5 | After both log nodes restart, the order login waits a whole `logon_gap`, though its last Logon is older: 28.1 s, against 8.0 s for the data login. New. | `LogonBudget` dated a free login's last Logon at the restart. | Only the data login | `gap.py`, at `be75c8964` | As BG3, in part; see BG9 |
| BG6 | An order that the exchange rejects while its cancel is on its way never ends, if the cancel is refused as too late. New. | No proof covered that. | Passed | `ends.py rejected-late`, at `be75c8964` | `d50de4522` is meant to fix it |

## From reading only

- BG7. A copied bust lets a filled order rest again, and bears its fill's time or no CumQty. `updateTotalsByACopy` only asks after the order, which does nothing once it has ended. So no halt reaches it, even if its lost login later replays the bust. The cases `reopened` and `reopened-lost` of `copies.py` were never run.
- BG8. Since `8dcab631b`, a cross cancel that is refused once is not repeated while the surviving login uses over half its rate. 0.6.0 repeated it after 0.5 s. The tester had suggested that condition. The case `busy` of `ends.py` was never run.
- BG9. A node that restarts from a summary with the login open has no claim time, so it still waits a whole `logon_gap`.

## Changed tests

- `CancelDutyTest.anOrderEndsIfItsCancelIsRefusedAsRejectedWithNoReason` is stricter against an early end. It no longer demands an end after 103=99, as KN4 intends.
- `ProvenEndsTest.norDoesItProveAnEndIfItComesUnderTheOrdersId` and `CheckedReportsTest.anOrderThatIsRejectedWhileItIsAskedAfterEnds` are **weaker**: 102=0 became 102=1, which hid BG6. `aRejectionMeantTheOrderIfAllElseGetsAnAnswerOfItsOwn` restores that case. For a crossed question it needs one more answer than before.
- `OrderRecordsTest`, `RandomReportsTest` and `CrossCancelTest` are stricter. `FailingDialectTest.inAReport` is as strict.
- `DropCopyTest.partlyFilled` waits 1 s, not 0.4 s. Its assertions are the same, but nothing there bounds how soon a drop copy is trusted at 0.4 s.

## What held

- Ten strangers' fills a second, and one a second beside a pending replace, cost no drop copy its connection.
- A fill just after a cut was booked from its copy, in two of two. A bust that only the copies told was booked.

## Not run

- An upgrade from 0.6.0, a replay of old logs, and MD8. Reading showed no fault in their gates or summaries.
- A fill that is repeated under a new ID may count twice if its order is forgotten during the 5 s of doubt.
- A venue that confirms a cross cancel of an ID that a replace has succeeded would have its live order ended.
