# A faulted or suspended strategy's orders

**The problem (Z2, NY21).** A faulted strategy's quotes went on resting. Their fills were booked but never told, so a hedge in `onFill` was never placed. A suspended strategy has no emitter, so `reduce-only --cancel-orders` cancelled nothing.

**Cancelling.** A fault cancels through the outbox, as an operator's request does. A suspension cannot: the books may be wrong, and nobody holds the right. So both workers ask the venue to cancel all, as for a halt.
They do so only under a valid lease, or a worker that was cut off during a suspension would cancel its twin's new orders. They ask again after 2 s, by when the last emitter has stopped.
Must-send orders are cancelled too, since the strategy hears of that and nobody looks after them meanwhile.

**Keeping the reports.** They must be in the replicated state, since a replica may start from a snapshot before the resume.

| Option | Outcome |
|---|---|
| One summary for each order | Fits in 7 words an order, but loses the outcomes of replaces and the single fills. |
| A list of events | Chosen. 147 KB of zeros at the default limits. When it is full, one order's fills are joined, so no share is lost. |

One entry can cause 256 requests, so 300 missed fills told at once would have hedges denied. Telling stops after 32 requests and goes on at the next entry. Nothing else is told until it is done.

**Two wrong first forms.** A report that faulted the strategy twice was dropped. But an operator who tries `resume` before the fix then loses that hedge for good, unsaid. Now it stays, the fault names it, and only a further `resume` skips it.
And reports were told at the upgrade even under a pause, which the former runbook asked for, so every hedge was denied. They now wait for the end of a pause or halt.

Reports also wait for the order rate: at 10 orders a second, 50 missed fills had 11 hedges denied and then latched the strategy off. Old prices were suspected too, wrongly: a faulted replica goes on noting ticks.

**What a suspended strategy saves.** It bids again when it hears of the cancel. That intent waits as in any outage, but after `retire` no emitter ever came, against P1.
Letting workers cancel without a grant was rejected, since only a fence shows that no earlier emitter's order is on its way. Cancelling in every suspension would also drop the hedges of a short rebuild.
So a strategy that is retired in a lasting suspension is granted again, with all but cancels held as under a halt. [What only its differing twin made](bugs/one-sided-intents.md) is cancelled after that.

**Tests.** `FaultTest`, `SuspendedStrategyTest`, and `RebuildScriptsTest.aSuspensionCancelsWhatRestsThoughOneWorkerIsDown`.
