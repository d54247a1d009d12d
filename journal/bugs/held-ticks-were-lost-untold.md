# Ticks that a ration held were lost untold

A lead of a model that read the engine. `UnheardTicksTest.afterAFaultWhileARationHeldThem` showed it to be true.

A strategy that cannot take a tick, because it is faulted or is catching up with reports, hears `onFeedGap` later. A tick that a ration had held took another way to the strategy, through `TickRation.giveTurn`, which ignored that the callback had not run.
Both ways now end in `Runner.onUnheard`, under the rule `HELD_TICKS_ARE_A_GAP`.

Two other leads of that list are no faults. A shadow's own orders are not pulled when the live strategy is late, since the shadow is never late; the manual now says so. `StrategyNotTrading` after a venue drops its link at night is true, by reading: a timer's order could not be sent then.
