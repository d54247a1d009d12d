# Moving a login, a first leadership, and silent links

[An earlier check of every promise](checks/checking-an-earlier-build.md) broke R4 and P9 at a FIX venue.

## A planned move

The test venue dropped the heir's first Logons, and each retry came 0.4 s later. Its engine ends a session a moment after the socket, and closes whatever has come in between.
`maintenance begin` excused a login if both members named a problem. But the log gives both the heir's problem, so one failure was enough. Each member now says whether it has tried in vain itself.

| Option | Verdict |
|---|---|
| Send new orders to the other login first | Not built. A market maker's changes must go to the login that moves, so the longest wait stays the same. |
| Dial ahead, and claim once the login is free | Built. On a busy machine, 16 to 84 ms of a move had lain between the Logout and the new socket. |
| Wait up to 10 ms for the venue's close, and 5 ms more | Built, since dialling ahead removes the pause that had usually hidden the race. |
| Retry after 5 ms, doubling up to 0.4 s | Built for planned moves. A refusal gets one quick retry, since venues lock logins. |
| Retry so after every takeover | Tried. A venue keeps a silent holder's login for seconds, so that mostly adds Logons. |

Reading found one more fault. The 3 s after which a site in maintenance takes a login back began anew at each of the heir's claims, so a venue that dropped them all kept the login down for good.

## The drills

`python3 -m tools.drill.changes upgrade`, with its default limits. The direct and the FIX drill ran at once, each on 16 cores of a machine with no other work. The figures are the longest waits, in ms. None of the changes was timed alone.

| Build | Direct | FIX | Withheld, s |
|---|---|---|---|
| With the planned move | 68.4, 74.6, 39.1 | 152.7, 96.6, 120.6 | 257, 2.9, 5.1 |

**The moves were no longer the longest waits.** The steps that begin a log node's maintenance took 102 ms in the first run, and at most 61 in the others. Most of the longest waits came as a lane was handed to a log node that had restarted.
Leases ran out about 25 ms into its term, and the lane often went back. A log of loaded classes showed three things in that time, all on the lane's thread:

- It read some 30 classes from its jars. `ClassPreloader` now loads them at the start. Its first version stopped every log node, at a class whose library only commands have.
- The allotter of group limits dialled both members of every lane, each with a TLS handshake. `LaneLinks` now keeps those links across terms.
- The allotter divided shares, in cold code, before any lane had answered. It now waits for that.

Lambdas, the codec's reflection and the sequencer's compiled code are still cold. A rehearsal of a whole term would warm them, and was not built.

## Silent links

A login was called silent 1 s after a question, a desk looked every 0.75 s, and the alert was held for 0.25 s. That left no slack, and a login with no orders was never asked at all.
The status now calls it silent after 0.5 s, every quiet login is asked on an open market, and a desk looks every 0.5 s. By that sum an alert comes within 1.25 s of a waiting order, and within 1.75 s of a cut under idle logins.
Orders still go to a silent login for the whole second, and it is given up no sooner, since that would cancel its orders. `SilentLinksTest` checks the gateway's part.
