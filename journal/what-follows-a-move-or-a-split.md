# What follows a strategy to another lane, or through a split

## Problem

Models testing the product found about twenty bugs with two roots. A change of lanes leaves a second record with the strategy's name, and a split converted only the position and the prices. Each bug has a file in `bugs/`.
The options below were weighed by reading. Only the chosen ones were built.

| Question | Option | Against |
|---|---|---|
| How does a late bust reach the successor? | The new lane takes the old number's reports from the stream. | The lanes read at different places, so a report around the arrival is lost. |
| | A desk adjusts both books. | No desk need run, and the strategy hears no bust. |
| | **The old lane keeps it until the new lane has logged it.** | A new service between log nodes |
| How does a symbol's change reach a deployment under way? | Send the venue's table through the feed. | It changes every feed, and a strategy's change needs a trial first. |
| | **Log it in each lane, whose leader refuses older terms.** | A client, or later a desk, must still change the strategies. |
| How does an exemption name its order? | One record of standing orders in lane 0 | `reduce-only --all` would then depend on that lane. |
| | **The order has one ID in all lanes.** | A command can still be half done until it is repeated. |
| Who finishes a move? | A leader | It would have to carry gigabytes of state on a lane's node. |
| | **A desk. The successor sends nothing until then.** | With no desk, the operator repeats the command. |
| Where is a strategy's converted limit kept? | In its deployment | One limit serves all its symbols, and `apply` would undo it. |
| | **In its replica, for each symbol** | Listings show the limit as it was set, and `restore` starts from that. |

## What went wrong on the way

- The first tables of splits had a fixed size, which made the smallest replica a third larger. They now grow with the room for orders.
- The first test of lost denials used a rebuild, and passed without the fix. It now moves the strategy.
