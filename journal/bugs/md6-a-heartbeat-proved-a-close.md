# A late heartbeat proved a close or an open

**Found by** a model testing market data, on real processes.

**Seen.** ITCH lines became 0.8 s late, with a heartbeat ahead of a message. At a close the last trade was lost, and at an open a deleted bid stood, with no gap. T11, in which a stalled handler dated restated quotes too late, has the same root.

**Cause.** A heartbeat has no time, and was dated on arrival. Ticks that came behind it were then passed over as being of no day.

**Fix.** A line or a process that becomes later leaves a silence of at least that length. So a heartbeat counts as sent earlier by the longest silence since the last message, up to 1.8 s. A silence that ends with a leap in the numbers was a loss, and does not count.

That is still a presumption, since a line can grow late in steps. So the handler remembers what it has served on one. If a tick refutes the opening quotes, lanes hear a gap and the true quotes. If it refutes a close, they do at the next open.

**Options.** Believing only messages would end each day of a quiet feed with a wait of 3 s and a false gap. A fixed allowance would slow a feed with frequent heartbeats for nothing.

**Left.** In that last case the gap comes after the close, and not before it. `aLineThatHasCreptLateGivesItsLastTradeOrAGapBeforeTheClose` is marked as expected to fail.

**Cost.** In a feed with nothing but a heartbeat each second, a close and the opening quotes come up to 1 s later than they did.

**Tests.** In `SessionsTest`: `aLateHeartbeatAheadOfTheLastTradeProvesNoClose`, `aLateHeartbeatAheadOfTheNightsLastMessageProvesNoOpen`, `aMessageThatRefutesTheOpeningQuotesBringsAGapAndTheTrueOnes` and `aTradeThatComesAfterItsDayWasClosedIsToldAsAGapAtTheNextOpen`.
