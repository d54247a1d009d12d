# SIM5: a slow way to a FIX venue lets intents expire

**Found by** the simulator's timed trials. It is open.

## One site's link

**Seen.** With North 200 ms from the venue each way, 155 intents expired in `sim --fix --slow`, seed 2.

**Cause.** North holds the data login, so ticks are 200 ms old. A strategy that leaves North's order login first waits 400 ms for its answers, or its orders could overtake each other.

**Tried.** The figures are expired intents on that seed, by how the delay comes.

| Change | Steady | Rising | Intermittent | Why it was not kept |
|---|---|---|---|---|
| None | 155 | 59 | 40 | |
| Give a login up at a round trip of 150 ms, in place of 400 | 77 | 42 | 40 | The takeover waits for the slow close too. Logins would pass back and forth at a venue that is far from both sites. |
| Also drop ticks that are 150 ms late, in place of 250 | 0 | 42 | 0 | Nothing expires because strategies hear no ticks for 0.4 s. Each short hiccup would lose market data. |
| Stay on a login whose round trip seems under 450 ms | 9 | 0 | 16 | Until an echo returns, a link that is 1 s slow looks the same. Orders would then [arrive late](k105-orders-wait-behind-the-check.md) in place of expiring. |
| That, and dropping ticks at 150 ms | 0 | 0 | 21 | Both of those reasons |

None cured all three. Once a request is on the slow link, the next can only follow it at an unknown delay, or wait for its answer.

## A far witness

**Seen.** With a site lost and the witness 100 ms away, 217 expired.

**Cause.** Each commit then waits for the witness. At a FIX venue an order needs three in turn: its tick in the gateway's log and in the lane's, and its number in the gateway's. The takeover comes on top of that. To write before the last commit was [the cause of worse bugs](k103-unlogged-order-outlasts-a-halt.md), and was not tried again.

**Test.** `SlowSweepTest.norDoesOneSitesSlowWayToAFixVenue` and `norDoesASitesLossAtAFixVenueWithAFarWitness` are expected to fail.

The whole sweep of that seed held in 482 of 512 cases. The others are delays of 200 ms or 1 s, and lost sites. A lost site with a near witness cost intents in 3 of 20 trials, by [K405](k405-hedge-waits-for-a-lost-login.md).
