# The dashboard's figures and page

## Prices for profit

Replicas kept cost and realized profit, but no market price, and the path from tick to order was to get no more work.

| Option | Verdict |
|---|---|
| Mark at the strategy's last fill | Free, but a position that is only held never moves. |
| Subscribe the desk to the feed | The whole tick rate, for a number that is read once a second. |
| Sample each worker's stream after its orders have left, at most 50,000 ticks a second | Built first. It worked, but the twins' marks could differ, and a restarted worker had none until the next tick. |
| Use the last prices that the price band keeps in the replica | Chosen once they existed: exact, equal at both sites, and in snapshots. The sampler was deleted. |

## Asking without stalling a lane

Valuing 500 replicas of 40 symbols reads 20,000 scattered rows on the thread that emits. So valuations are a request of their own, in
pages of about 1,000 symbols (0.1 to 0.25 ms each), and go to the twin that is not emitting. The client holds the cursor, so a worker
keeps nothing between pages. Gathering 4,000 took 29 to 72 ms.

The wrong guess was that valuations would be the dear part. With 4,000 strategies, the quickest of 150 round trips was 0.8 ms for a page,
but 2.5 ms for a worker's plain status and 10.6 ms for a log node's. The log node encoded every deployment again to work out its size, and
the worker brought every hash up to date, which only the lab's last look reads. Without those the round trips were 1.7 and 4.6 ms, the
client's decoding included. A whole status still took 1.2 to 1.5 ms of a log node's lane for 2,000 strategies, and it now comes in pages too.

## The page

- **Polling, not a stream.** Each answer is whole, so a page needs no resynchronizing after a desk restarts, and a missing answer is itself
  the sign of trouble. The desk sends its view's age instead of a time to compare, so no clocks need agree.
- **Sorting in the browser**, over rows sent as arrays: 470 kB for 4,000 strategies, sorted in 16 to 36 ms. Sorting at the desk would send
  less, but the last known state could not be searched once the desk is gone.
- **Pages of 50, not a virtual scroll**, which takes the focused row away from a keyboard's user.
- **Preact**, because redrawing every second must keep the focus, and because it makes only text nodes of strings.

## What the screenshots showed

With 400 strategies and North killed:

- The page said that North could be lost, with a green tick, and that 400 of 400 traded, also in green. Both were true and both misled. It
  now says "It is lost", and counts strategies without a standby.
- The timeline showed only alerts, one for each worker, and the grants had scrolled away. Alerts are now left out of it by default.
- Fixed column widths squeezed the state out of sight as soon as a column was added.

A desk on the minority side of a split sees no lease, so its survey says that nothing trades while the other site trades everything. The
page calls that `unknown`.

## Acknowledging cancelled intents

An alert about cancelled intents cleared after two minutes, so an operator who came late saw nothing.

| Where an acknowledgement is kept | Why not, or why |
|---|---|
| In the browser | A colleague would see them still, and could not tell who had looked. |
| In the desk | The other desk would not know, and a desk dies with its site, which is when intents are cancelled. |
| **In the log** | Both desks agree, and it names its operator. It needs a majority, which costs nothing, since without one the list only stays. |

The entry holds a count, not a time: how many of the strategy's cancellations the operator had seen. An intent that is cancelled while the dialog is open stays listed.
The lane keeps two numbers for each strategy, and the orders themselves come from the audit trail.
