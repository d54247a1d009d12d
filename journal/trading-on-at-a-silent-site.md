# Trading on when a site falls silent at a FIX venue

## Problem

At a heartbeat of 30 s, a silent site stopped a third to a half of the strategies for 72 s. Their fills went unseen, and a
halt left 150 orders resting. Three things of our own made it worse. Orders drifted onto one login, each change for the
lost login held its queue for 200 ms, and `READY` came before the logins were spread.

Two rules stayed fixed: each strategy's orders keep their order, and only proof lets an order be sent again.

## Where the venue evicts

With a site lost, each commit takes 11 ms by way of the witness. So the design counts commits.

| Option | Verdict |
|---|---|
| End the silent site's tenure after one failure timeout | Not built. A false alarm would also cost its logins at busy venues. Pulses count silence only after the election, which adds two commits. |
| **Seize single logins, when the log calls the site down** | Built. The survivor dials first, so a site that cannot reach the venue takes nothing. `Seize` and the claim share one commit, and are void if the holder is heard again. `gateway.pml` already allowed a claim at any time. |
| Give dead requests back by a new epoch, as before | In the lab, 11 of 400 strategies then waited over 150 ms, up to 240. Release, grant, fence and submit are four more commits. |
| **Number dead requests again at once** | Built, after `gateway.pml` held with it (260,873 states; also with two logins, and with a leg). A second run had 2 over 150 ms, and 163 at most. It had a third fewer orders and half the ticks, so the comparison is rough. |

Both lab runs were on 11 shared cores, with 400 strategies and at most 60,000 ticks and 1,500 orders a second. The venue had the
new Logon 63 to 65 ms after the kill, and nothing expired.

**A wrong guess.** In the simulator (four strategies of 100 orders a second, no cancel on disconnect), the p99 from a second after
the loss was 69 to 150 ms. A strategy with orders on two logins waits a round trip at each change between them. I
blamed the new orders that left during the takeover, and had them wait for it. That alone changed nothing for a loss of North. The cause was that the seized login
was being drained for a site that still had its tenure, though it was silent. With both changes the p99 was 32 ms in all ten runs, and the longest wait 86 ms.

On a quiet machine of 32 cores, `silent-site.toml` at its full 2 million ticks a second was overloaded before the kill, so it shows
only the logins. They were back after 80, 87 and 871 ms. The last fits a login that had just been handed to the dying site, which its
giver left alone for 0.8 s. A test showed that hole, and it is closed.

## Where it does not

A login counts as lost 100 ms after its holder's last pulse. That replaces the 200 ms that each change used to wait by itself. It takes
two pulses, since after a stall of the whole log every login looks late.

In the simulator, with a heartbeat of 1 s, the longest wait was 105 to 363 ms with no help from the venue, and 33 to 117 ms with cross cancels.
That leaves out 3 runs of 24 in which about 350 intents expired, as they do when a strategy has a request in doubt. I did not trace those runs.

**Cross cancels** are no requests of their orders. If they were, the rule that a strategy awaits answers on one login would need exceptions everywhere.
`lost-login.pml` shows that neither a refusal nor an answer with a higher CumQty may end the order in the books. A replace that
cannot be sent also cancels its order, because the example market maker would otherwise retry it for 72 s and quote nothing.

| Drop copy | Verdict |
|---|---|
| Log every copy, as for a venue that reports on all logins | Not built. Two copies triple the reports in the gateway's log, which is the costly part of an order. |
| Apply copies as if from the order's login, and drop the replay by ExecID | Not built. A bust that the copy left out would later be applied to newer totals. |
| **Hold each copy for 300 ms, log it only for a lost login, and apply it only as the order's exact next step** | Built. All else waits for the replay. Its cost in parsing was not measured. |

A fill under another ExecID would count twice, so copies book nothing until one has matched. The first version had another hole:
a strategy with a request in doubt went on numbering requests for the silent holder, which no copy could ever show.

In one lab run with a busy venue, a heartbeat of 5 s, both aids and 1,000 orders a second, the login was held for 12 s. One intent expired in the 4 s after the kill. But almost
nothing reached the venue for the first 250 ms, and 140 strategies waited longer than that, up to 471 ms. A build shared the cores, and the cause was not found.

## Spreading

A strategy that left a late holder never returned, since its newest order then lay elsewhere. Each now has a home, and returns once that has been steady for a second.

Handing a login back with orders on it sets off cancel on disconnect, which nobody asked for. Draining one can take all day. So a site keeps what it holds
beyond its share empty from the start, and the handover usually needs no drain.

At first the cluster was `NOT READY` for as long as the logins were uneven. A model testing restarts found that one resting order on each login then blocked a
rolling restart all day. `READY` now waits only for a handover that can happen, and an alert covers the rest.

## The heartbeat

FIX has no code for a refused heartbeat. The gateway asks for 1 s. If the refusal names the heartbeat, it takes the number in the text or the next usual one.
Otherwise it tries 30 s, whose success shows the cause. So an outage can lengthen the heartbeat by a step, but only before any Logon was taken.

## Not built: a relay

A relay beside the venue that drops the older connection for a newer one would make any venue evict. It needs nothing of the gateway but
`takeover = "evicts"`, and a quick second Logon, since a venue ends a session a moment after its socket. It would end the wait for a request in doubt.
But it is a third place whose silence stops both sites, unless each login has its own. It was not tried.
