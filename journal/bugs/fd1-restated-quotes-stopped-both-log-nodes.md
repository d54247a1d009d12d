# FD1: restated quotes stopped both log nodes

**Found by** a model that ran a market maker's load on 8,000 symbols.

**Seen.** After both log nodes restarted on an ITCH feed of 3,000 symbols, both stopped with an index out of bounds. With 1,000 symbols they ran.

**Cause.** A restatement is a full run of 4,096 ticks inside five more bytes. A reader of the node's ring had room for a bare run only. No test had enough symbols to fill a run.

**Fix.** The reader's buffer grows to fit its entry. Adding five bytes would not have been enough: an open that carries thousands of splits passes through the same ring, and stopped the same way.

**The rest of the tick path** was then read for other limits. Only the first row below was seen as a failure, and the others come from the code.

| Limit | What it did | Now |
|---|---|---|
| After a loss, each message searched a list of the symbol's replaced orders whose side is unknown. | 20,000 such replaces in one symbol took 126 µs each. | They are kept by price, and take 4 to 5 µs in the same cold run. |
| The tape held a million ticks. | With depth for over about 45,000 symbols, the first message after a pause overran it. | It holds two rounds of repeats at least. |
| A quiet feed repeated all symbols at once, and left out what passed a backlog of 4 MB. | With depth for over about 11,000 symbols, the same ones could be left out each time. | One run goes every 2 ms. |
| A lane that waited for a time had the tape searched from its start at each poll. | Up to a million steps | A binary search |
| The books had no limit, and the heap had one. | Both sites would run out of memory at the same message. | At 8 million orders the books start empty, as after a loss, and the heap has room for that many. |
| Clearing a FIX book searched it once for each entry. | Its time grew with the square of the entries. | The list is emptied first. |

A FIX message of market data may still have only 8,192 fields. The parser reserves 512 bytes for each, so a higher limit would cost 17 MB or more at every attempt to connect.

**Test.** `FeedRingTest.theSmallestRingGivesBackTheLongestMessages`, and `ItchClusterTest`, which takes 12,000 symbols with ten levels a side through a restart, a night, a loss and a close. Both stop without the fix.
