# The gateway to a FIX venue is a replicated state machine that numbers every message

## Problem

The promises rested on the simulated exchange, which checks epochs and refuses a repeated ID. A real venue does neither. A successor has to learn which of its predecessor's orders
the venue took, while the predecessor may be frozen with orders in its socket, and FIX gives it only sequence numbers to learn from.

## Options

| Option | For | Against |
|---|---|---|
| Send again under the same ClOrdID | No state | Many venues trade a repeated ID again. Debian's QuickFIX `executor` does. |
| Ask with OrderStatusRequest, and resend what is unknown | Standard | An answer can overtake an order, so "unknown" proves nothing. |
| Count answers after a takeover | No further commit | A successor cannot name the orders in flight, so one lost Reject stops a whole login. Not built. |
| Commit each message with its number before writing it | The venue's ResendRequest names the first order that it lacks | One more commit for each order, report and tick |

The last was built. `testing/models/gateway.pml` came first. With two intents, one login, two takeovers and one fault it holds in 115,415 states, with two logins in 1,045,827, and each of its 22 mutants breaks it.
[The internals page](../docs/internals/gateway.md) has the rules.

## Decisions inside it

**The log holds wishes, and the state judges them.** The obvious form has the leader decide a number and log the decision. Then the leader needs a second, speculative copy of the state, and a queued order needs a second entry when its turn comes.
Here the leader only stamps the time, and the number is derived when the entry is applied. So the follower, which learns of a commit first, can write the order at once, and the first login's home is the follower's site.
Either site may propose anything, even the other's eviction, since a stale wish is void when it is applied.

**One unit of loss: the tenure.** A forward can be lost, a member can skip entries by a summary, and an answer to a worker can go astray. Each could have had its own repair. In their place a member that cannot be sure ends its tenure,
and closes every socket and worker link. New grants and a takeover, which are needed anyway, then settle everything.

**Every connection is a takeover, the first too.** The plan had the day's first Logon carry 1. That is a second path that few tests would take. The first Logon carries 2, and QuickFIX/J handles it like any other.

**Dial first, claim second.** If the leader named a holder, it would have to know who can reach the venue, and each failed attempt would cost entries and numbers. Both sites dial a free login, home 200 ms ahead, and the log gives it to the first claim.

**The queue is short-lived.** A long queue in the gateway is out of reach of halts and leases. So a queue that has waited a second goes back to its emitter, and `FENCED` waits for an open login, which keeps that from becoming a loop of grants.
That was thought to be enough for halts. A review showed that an order could still get its number a second after a halt had answered, so the worker now tells the gateway.

**Messages beyond a gap are kept.** FIX allows dropping them, since the replay runs to the end. But a replay fills over Rejects and echoes, and a dropped Reject is an order that only an operator can settle.

**Data logins are outside the log's numbering.** Nothing of theirs is ever replayed, so each connection resets its numbers, and only its ticks are logged.

**Reports are kept until the lanes have them.** Serving old reports from the log would need a replay from an old summary. Each lane now says how far it has committed. A lane that never does would make the state grow without end, and dropping reports
would lose fills, so new orders stop at 100,000.

**The clock ignores jumps, and follows the venue upward.** The plan was the wall clock plus a configured bound. One jump forward would then stay in the log's time, and make every order stale until real time caught up. A jump back would make old orders look young.

**Reports bear the venue's time.** The log's time was simpler, and would have kept the stream's promise that no later report precedes a heartbeat. But a fill that is replayed 3 s late would look fresh, and so would its hedge.
So the heartbeat's time stops at the last message of each login that has orders. The first version counted every login, and an idle spare with a 30 s heartbeat would have made all listings 30 s old.

## What went wrong on the way

- The first version ended a withdrawal at the holder after the state had applied it. By then the state could have numbered a new cancel for the same strategy, which the holder would have blanked too. It was found by reading. The state now marks the place in the holder's queue.
- It took the first hole as the highest number known to be consumed after a takeover, where the model takes the TestRequest. That would have missed a venue that went back a little. It was found by comparing the code with the model.
- Workers ignored `Revoked` at first. The demo passed all the same, since no order died in it. An audit on real processes found a strategy silent for 18 s.
- The feed's heartbeats bore the log's time whatever the data connection did, so a frozen venue looked like a quiet market, and timers went on quoting. The same audit found it. The feed's time now stands 0.75 s after the venue's last message.
- Philadelphia's parser takes BodyLength on trust. `9=4294967266` is negative as an int, and sent it round the message before for ever. Random damage to 300 messages had not found that; reading the parser did. The gateway now frames each message first.

## Figures

All were taken on a machine that other work kept at a load of 25 to 200 on 32 cores, so the times show that it works and not how fast.

| Run | Result |
|---|---|
| `twinlane demo --fix`, North killed and brought back | 3,000 orders, P1 to P9 held; p50 11.0 ms from tick to order, and 34.3 ms with a site down |
| The same, 45 minutes and several fixes later, at a load of 125 | P1 to P9 held, and 5 of 3,003 intents expired; p50 43.8 ms. Whether any of that rise is the code's was not measured. |
| `SeededFaultsTest`: the gateway alone, with emitters that never learn that they were replaced, for 10 s of overlapping faults | 2,000 of 2,000 seeds held, and 600 before the last fixes |
| `FixClusterTest`: real lanes, workers and strategies, five faults a seed | 120 of 120 seeds held, and 60 before the last fixes |
| `tools/mutants/gateway.toml` | Scripted tests catch all 20. |

The first 24 seeds of `SeededFaultsTest` catch 14 of the 18 mutants of the gateway's own rules. They miss `FIRST_CUT`, which needs a late order between two cuts, and `NO_HOLD`, which needs a venue that forgets.
They also miss `HEARTBEAT_BEFORE_CUT` and `REPORT_OUT_OF_TURN`, which the holder prevents a second time. Three of the model's mutants write before the commit, and have no counterpart: a holder has no number until the log gives it one.
`RESET_MODE` and `OPEN_BEFORE_REPLAY` have none yet.

## Where the next steps go

| Step | Place |
|---|---|
| Throttles | `Router.handle` returns false while a login is over its rate. The second's limit on a queue then needs another look. |
| Busts, corrections and restatements | `Answers`, with new types of report. Each raw report is in the log already. |
| The daily reset and a calendar | A member proposes `Restart`, `OpenDay` and `CloseDay` by the clock. |
| Dialects, accounts and custom tags | `OrderMapping`, which sees neither numbers nor sockets |
| Several venues | A venue for each `Login`, and `loginForNewOrders` by symbol. Rule 3 already orders a strategy across logins. |
| The crossed log | An order from South now travels to the leader at North and back. A second log, led from South, would save that hop. |

## Maintenance, and orders that the venue has forgotten

Only the lanes log a maintenance. The last lane tells its site's member, as it does of a site that is gone, so the gateway's log has no second record that could disagree.
A member in maintenance still takes a login that stays free for 3 s, since trading matters more than the maintenance. Waiting for a login to have no orders was ruled out: a market maker always has some.

After a venue had lost its numbers and its reports, about 80 orders rested in the books for ever, and the close failed. To end an order whenever a change is refused as "unknown order" was ruled out,
since that refusal can overtake the order's last fill, which would then pause the strategy. Only the gateway's own cancel ends an order so, and a new incoming number sends one for each order.

## Falling behind: two misses of P9

Runs on real processes showed both, with safety held. `FallingBehindTest` reproduces each with the gateway and stand-ins for the lane and its workers. [Both were then fixed](fix-sessions.md).

**QUEUE.** One market maker kept a delay of about 430 ms with no fault left, while the other strategies had 20 ms. The guess was rule 3: a change waits for the answer to its order's last request.
That mechanism is real. With a round trip of 20 ms to the venue, 14 of 300 replaces of one order expire when they come every 18 ms, the first after about 200.
None expires at 24 ms, or at 18 ms over two orders in turn, so the limit is for each order. Some are too old only at the write, which also cost the strategy its epoch three times.
Whether the market maker of that run replaced so often was not checked.

**LAG.** After a data login had reopened during a burst, its ticks fell 5.4 s behind, and nothing traded for 9 s. In the test, one login's messages leave the venue at half their rate for 10 s.
The gateway keeps it, since messages still arrive, and never dials the second login. Its newest tick is then 5 s old, an order on that tick expires, and the status says that the venue does not answer.
Once the venue drops that login, the second is current within a second, and the same order is accepted. What slowed the login in the real run is not known. If it was the gateway itself, another login would fall behind too.
