# Judging drop copies in the log

## Problem

The holder of a drop copy judged each copy once, 300 ms after it came, by its ExecID and by its own site's books. Those can be behind the log,
and a login can turn out to be lost much later. Nine bugs came of that.

## Design, from cluster version 6

The holder decides nothing. It passes over a copy that its books have, since no later books can lack it, and logs every other copy whole.
A copy is then behind its order in the log, so "Twinlane did not make it" is a fact there. The state keeps each copy until one of these holds:

| The log shows | Outcome |
|---|---|
| The books have the trade, by venue, order, ExecID, quantity and price | It is dropped. A fill makes its drop copy trusted. |
| Its order's login is lost, and it is that order's next step | It is applied. A fill stands in until an order login tells the same step. |
| It is a bust of a booked fill, and the order's login has been read past it | It is booked. Its totals count only if it is the order's latest report. Otherwise the gateway asks the venue. |
| The order's login is open, and has been read 5 s past it | A trade raises `DropCopyDiffers`, and a fill ends the trust. |

The 5 s are measured in what that login has delivered, so no pause, cut or backlog uses them up.

| Turned down | Why |
|---|---|
| Keep copies at the holder, and measure their age by its last commit | The copies and the trust are lost with the holder, and two holders can disagree. |
| Log no number until its copy is matched, and rely on the venue's replay | One unmatched copy would hold up all behind it. |
| Log every copy | Two drop copies triple the reports in the log. |
| Book a fill that only a drop copy tells, though its login is open | A drop copy with ExecIDs of its own looks the same. |

## Cost

While a login with orders is lost, or order logins are over 2 s behind, each copy that is ahead of its report is logged whole. That was not measured.
At most 20,000 copies are kept for a venue. The alert names a trade beyond that as unchecked.

## Left

- A copy of a fill that has left memory, which holds the last 20,000, is not checked against the disks. A bust of such a fill is.
- While its login is lost, a late fill of an order that has ended waits for that login, and so does a cancel behind a bust.
- The stated age of the books counts only order logins, so it does not show a bust that a drop copy has yet to deliver.
- Until `cluster finalize`, the holder still judges (`FormerCopyCheck`). It uses the new identity and the log's time, and names a bust without booking it. It still drops a copy that comes over 2 s before a loss.

## Tests

`DropCopyTest` has the stories. `SeededFaultsTest.theyHoldWithCopiesThatLagRepeatAndDiffer` draws eviction, cross cancels, forgotten session messages, busts that only copies tell, and copies whose
ExecIDs drift away from the logins'. It ends by comparing a member that has restarted with one that ran on. Its first runs found three faults in this design:

- A copied bust with no TransactTime seemed later than the cancel behind it, and brought the order back. What it leaves resting must now fit too.
- A copy's ExecID was that of an earlier fill of the same order, and the order went back to that fill's totals. Such a stand-in is now set aside under another ID.
- Drifting ExecIDs matched by chance, and a copied bust then took back another fill of its order (seed 1009). While the alert names an own fill, a copied bust is now named and not booked.

A model testing the change found three more:

- A drop copy that was removed from the settings passed for an order login, so its kept copies were booked as fills. The state now remembers each drop copy's name.
- A replace that the venue kept pending stopped its login from counting as read, so a bust of another order waited. An overdue request no longer counts there.
- A bust that bore its fill's time passed for overtaken, so a filled order that it let rest again was not cancelled. Such a bust now needs only to fit.
