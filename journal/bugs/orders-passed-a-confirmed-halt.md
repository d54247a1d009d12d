# Orders passed a confirmed halt at a FIX venue

Found by `python3 -m tools.audit run --fix --itch --operated 995056..995056`. `halt pairs-hedger-14` was confirmed at 23.07 s, with every node reached. The gateway, which was
cold and behind, then wrote two of that strategy's orders. The first was saved at position 228,971, before the halt at 229,785, and reached the venue at 23.21 s.

**Cause.** The answer rested on the workers and lanes alone. A worker told the gateway of its halt, but behind its own orders, and nobody waited for that to be applied.
Even then it emptied only the queue. An order could also be on the worker's link, in a commit that its holder had not applied, numbered and waiting for the venue's rate, or kept for a ResendRequest.

**Fix.** Once the workers are bound, the operator's client sends a `Recall` to both members. Each commits it, and answers when it has applied it. It revokes the epoch, so all that is on its way is void.
The holder withdraws what has a number, and reconnects rather than write it again. A member that does not answer counts until the other has opened every order login.
After a second the answer says that the gateway has not confirmed, and the exit code is 1.

**Options weighed, and not built.**

| Option | Why not |
|---|---|
| A worker answers only when the gateway has applied its notice | A dead worker's orders wait at the gateway too, and the latch's answer would wait for a majority. |
| Revoke only if something is queued, as the worker's notice does | The operator's request can overtake an order on the worker's link. |
| Wait until the numbered orders are written | That takes up to a second at a throttle, and sends what the operator wants stopped. |
| Trust the log's eviction of a silent member | A paused member can wake and write before it reads its eviction. Only the takeover's cut stops that. |

**Tests.** `RecallTest` has one story for each of the four places, and each fails with the worker's notice alone. `HaltAtAGatewayTest` checks the answer against scripted members.
`FixClusterTest` checks that real workers trade on after the lifting, and that their books agree with the venue.

**Cost.** A halt takes one more commit of the gateway's log, and each halted strategy gets a new grant, for which its own cancels wait. `--cancel-orders` needs no grant.
A numbered order costs one look-up in a map of numbers, and an early write nothing.

## A fence that passed the recall

The recall revokes the epoch that trades. A worker that the halt had not reached could still have a fence on its way, get `FENCED` afterwards, and send until its lease ended.
That takes a stalled control link beside a stream that runs, which the fake network could not make, so no seed showed it. It now can, and a story in `FixClusterTest` had new orders written after both members' answers.

**Fix.** Behind a gateway an emitter sends only under a lease that it asked for after `Inherited` came. Either the recall revokes that epoch, or the halt was committed before the renewal, whose confirmation follows it on the control link.
The worker renews at once, so that commit runs beside the one of `FENCED`, for which it waits anyway.

| Option not built | Why not |
|---|---|
| The command waits out the longest lease before it recalls | Each halt with a worker down would take 1.5 s. |
| The recall also revokes an epoch that is being fenced | It misses a fence that is still on the worker's link. |
| The recall and each fence name a position of the lane | It needs new fields in four messages, and a bar for each name in the gateway's state. |
