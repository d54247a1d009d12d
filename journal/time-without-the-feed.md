# Log time goes on without the feed

**The problem (Z1, NK1).** Log time was the feed's. With both log nodes cut off from the exchange for 10 s, no clock entry was logged and no timer fired. Over half of 775 resting quotes filled
while their strategies, each with a timer to pull them, stood still. A fill during a stalled feed was hedged at old prices, and a strategy had no way to know.

**Whose clock.**

| Option | Outcome |
|---|---|
| The leader's own clock, from the last tick on | Rejected by reading. A monotonic clock may run 10% fast. Log time would pass the exchange's, which workers take as proof that their own clock has stood still, and they would stop sending. Running it at 90% is safe, but loses a second in ten. |
| The report stream's heartbeats | Not enough: the case cuts both streams. |
| The latest time that any node has heard from the exchange | Chosen. Workers put the time of their last echo in each renewal. It is never ahead. If no node hears the exchange, time stands, and no cancel could be sent anyway. |

**When.** After 0.5 s in which the exchange's clock ran and the feed did not. A leap of that clock counts as 100 ms at most, since it ends a pause of the leader or the exchange and the backlog is about to come.
One site's loss of the feed moves the lanes much sooner, and is no silence.

**The entry.** The first plan was a flag on `Clock`. A new component moves that record's time by a byte, and replay reads it in place, so `FeedSilence` is an entry of its own.

**The end.** Ending at the feed's first move lets orders through on ticks that are seconds old. Keeping time at the exchange's until the feed is level never ends for a feed that stays late. Holding time still stops timers and the runtime's cancels for the
whole catch-up. So time goes on at half the backlog's pace, and the silence ends when the feed reaches it.

**What passes.** Denying must-send orders too, as after a gap, would leave a fill unhedged for the whole outage. They pass, and `priceAgeNs` lets the strategy price them. Other orders that open a position are denied, where they used to be saved and then expire.

**Found on the way.** A new leader started neither stream until it heard both. With only the feed lost it logged no fence, so no new emitter could cancel. Reports now start alone.

Breaches of a limit are paid off by the feed's time. That stands in a silence, where 10 breaches a second latched a strategy off after 100 s and so stopped its hedges. In a silence they now go by log time.

**Result.** On real processes, 777 quotes rested at the cut and none 1.5 s later. 70 filled meanwhile, and no intent expired. The tick's path gains one store, for the price's time, in a row that it writes anyway. That was not timed.

**The status (FLICKER).** With both log nodes 2 s from the exchange, orders were denied for over 3 s while the status said `trading`. The first guess was a silence that came and went. The log showed one silence: 2 s
without the feed, then 4 s to draw level. The status never read it. It inferred one from a leader that hears nothing, which ends with the first late byte. In the simulator 39 of 40 looks in those 4 s said `trading`.
Each strategy's status now carries the log's own flag, and in an open market all 40 say `waiting`, with `StrategyNotTrading`. It is no obstacle to sending, since hedges pass and a handover must still finish.

A feed that comes in bursts did end and begin a silence with each burst. Now a silence that begins soon after the last one's end lasts until the feed has flowed for 1 s. Asking that of every silence would add 1 s to each plain outage.
Keeping the memory in the leader failed: the lead often moves when both sites stop hearing, so it is taken from the log.

**Shorter bursts.** Gaps of 0.5 to 1 s were known to flicker. A sweep in the simulator, with bursts of 0.1 s, showed it for every gap from 0.3 to 0.9 s, from three causes:

| Gap | Cause | Now |
|---|---|---|
| 0.5 to 0.9 s | A site counts as deaf after 0.5 s, so the lead moved just as the silence was due, and the new leader counted from zero. | It counts from when its own site last heard the feed, or from the log's last word of the feed if that is later. |
| 0.3 to 0.5 s | No silence is due, but orders counted as stopped after 0.25 s without a tick. | For 1.5 s after one gap, the flow of orders is judged as of the start of the next. Doing so for every gap was tried first, and told of a plain outage 0.25 s later, which `DelayedOrStoppedTest` caught. |
| Around 0.5 s | Long and short gaps in turn began and ended silences. | A second silence within 2 s lasts until 1 s has passed with no gap of 0.25 s. |

Letting a follower count the log's standstill was rejected by reading: a follower that was cut off would begin its term with a false silence.

**Left.** A feed that trickles with shorter gaps is late and not silent, so timers are late with it. A backtest has a silence only on request, since a file cannot tell one from a quiet market.

**Tests.** `SequencerTest`, `FeedSilenceTest`, `LostInputTest`, `LateFeedTest`, `HarnessTest`.
