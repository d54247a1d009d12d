# CK1, CK2: a pause let a wrong wall clock into the log's time

**Found by** a model testing the core under load, with a shifted wall clock at one log node.

**Seen.** The gateway's time went 1 s ahead at both sites, so every order on a tick expired until that node was stopped. The other site was sound throughout. No order was lost or doubled.

| | Trigger | Cause in `GatewayClock` |
|---|---|---|
| CK1 | The clock stepped 1 s ahead during a pause of 10 s. | `sample` took up to an eighth of the time since the last sample for drift. |
| CK2 | The node started 1 s fast, and rightly did not go by its clock. Later it paused for 2 s. | `onReading` took any difference within a reading's possible age for agreement. |

Both allowed for a long wait by believing more, although a time that is ahead cannot be taken back.

**Fix.** More than 50 ms forward between two samples is a jump, which others must bear out. Drift backwards keeps its allowance, since a fast monotonic clock would otherwise put the gateway ahead.
A clock that has already been set by another goes over to the wall clock only on a reading within 100 ms.

**Cost.** A machine whose monotonic clock is 10% slow is in doubt for about 100 ms after a pause of over 0.5 s.

**Still possible.** A node's very first reading can have waited out a pause, and then confirms a wall clock that is fast by less than that pause.

**Tests.** In `GatewayClockTest`: `aStepOfTheWallClockDuringAPauseIsNoDrift` and `aReadingThatWaitedOutAPauseDoesNotMakeAFastWallClockTrusted`.
