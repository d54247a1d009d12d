# Cancelling an unlogged order with no emitter

An order that a lost holder wrote early is booked with the terms that the next emitter declares. If none came, the order rested through a halt with `--cancel-orders`, and through the close.

| Option | Verdict |
|---|---|
| Book it from the venue's report | Not built. A report to the lanes carries the intent's whole terms, which the venue does not repeat. |
| Keep a provisional order, and merge it at the fence | Not built. Its cancel would be a request that counts and chains, on an order whose news is still parked. |
| Send a cancel that nothing awaits | Chosen. It is written only under an exact number, as a Heartbeat is, so no count changes. Its answer is parked, and is later booked as an unasked cancel. |

`Strays` tries once for each connection. It knows no profile or short-sale mark of a new order, so a venue that demands those may refuse. The order is then cancelled at the fence, as before.
A strategy with no emitter often has no worker to ask for the cancels, so the halt's `Recall` now carries that wish too. `EarlyWritesTest` has the stories. It has not run on real processes.

## Restoring a FIX cluster

A backup lacks the gateway's log, and should: old sequence numbers and queues could only send an order again. One restore was tried on real processes, at a QuickFIX/J venue that kept its numbers.

| The operator | The new cluster |
|---|---|
| Does nothing | Is refused, and `LoginDown` quotes the number that the venue expects. |
| Gives only `--next-out` | Is sent the old cluster's reports, and stops the login at the first fill. No position changes. |
| Gives `--next-in` too | Trades. After 402 orders, each with its own ID, both positions were the restored ones plus the new fills. |
