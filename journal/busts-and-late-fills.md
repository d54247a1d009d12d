# Fills that come late, and fills that are taken back

## The problem

When the gateway cancelled an order on its own account and the venue answered "unknown order", the order ended at once. That answer can overtake the order's last fill. The fill then named an order that was
not open, so the replica took it for a contradiction: the position moved, but the strategy was paused and never heard of it. `OrdersTest` reproduced that. After 1,024 more orders the fill would not have been booked at all.

A bust has the same shape, as news of a trade whose order is gone. It stopped the login, and the books kept the fill.

## Late fills

| Option | Verdict |
|---|---|
| Never end an order on "unknown" | A venue that has lost the order would keep the day from closing. |
| Let replicas take any fill of an ended order | That check catches replicas that have diverged. |
| Wait 2 s, and then mark any later fill `AFTER_END` | Chosen. Most such fills are then ordinary ones, and the rest count too. |

An order that has ended for its strategy stays ended, since its room under the limits is spent again. If a bust makes it rest once more, the gateway cancels it.

## Finding the fill that a bust names

A bust need not give a quantity, and a correction never gives the old one.

The first design kept the last 20,000 fills in the replicated state, and stopped the login beyond that. That is ten seconds at the reference load, and real corrections come hours later. A day's fills in the state would make
each summary gigabytes. Looking the fill up before the message is logged would hold the login's other reports behind a disk.

So each member appends what the state forgets to its archive disk, at about 130 bytes a fill. A bust of one waits in the state while trading goes on, and either member may propose the fill. Amended fills stay in the state, so a member
that missed a stretch cannot bring back a fill that was busted meanwhile. With the state cut to 20 fills for one lab run, over a thousand busts and corrections went that way through a site's loss, and all 68 positions matched.
The search reads the files from the newest back, and its time on a full 2 GB was not measured.

Fills were first keyed by the strategy in the bust's ClOrdID. 6 of 120 seeds then stopped a login: an order that the gateway has cancelled itself goes by that cancel's ID, which names no strategy. They are keyed by login now.

CumQty tells a repeat from a new fill until a bust lowers it. From then on that order goes by execution IDs. Using them always was not chosen, since some venues start them anew each day.

## The books after a bust

The opposite trade at the fill's price makes the position and the whole profit right, but not their parts: with 100 held at 10, a busted purchase of 100 at 20 leaves a cost of 15 and a realized profit of 500.
Guessing from the position whether the fill had opened or closed fails when it is flat, which is the common case. So a replica keeps its last 256 fills with the position that each met, in 12 KB, and books the later ones again.
A property test compares the result with a replica that never had the fill.
