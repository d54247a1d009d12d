# FAR: a stalled disk in a split let intents expire (narrowed)

**Found by** the simulator's stories of [a sick leader](z22-a-sick-leader-lengthened-leases.md).

**Cause.** The witness kept its choice for three timeouts after the other site had become the better one, although the chosen site had itself said that its disk was stalled.

**Fix.** It then waits one timeout. Expired intents in the simulator, at a timeout of 40 ms:

| Round trip to the witness, in ms | 47 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|
| Before | 0 | 9 | 24 | 43 | 32 |
| After | 0 | 0 | 0 | 0 | 14 |

**Test.** `SickLeaderTest.noIntentExpiresWhenTheChosenSitesDiskStalls`, at 50 ms. It was not run on real processes.

**Cost.** In a split, a shorter stall than before moves the trading.

**What failed.** At a timeout of 200 ms, 122 intents still expire, even with no wait at all for a stalled disk. One timeout for every reason to end the choice left 30, and would let one lost packet move the trading.
That case stays marked, as does a witness 100 ms away.
