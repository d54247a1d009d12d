# Under overload, lanes changed sites about once a second

The review before this round found that `headroom.toml` collapsed. [SR6](sr6-right-to-a-replica-behind.md) mended the moves of emitters to replicas that were behind. This was found in a smaller copy of that
scenario: 1,000 strategies and 1,200,000 ticks a second, on 8 cores that other work used too.

**Cause.** Only a leader takes the ticks, and its round trip to the exchange waits behind them. So the other site always looks quicker. A lane that bounces is kept for 8 s for that reason, but
[the fix of PR8](pr8-bounced-lane.md) freed it once its leader was 250 ms later than the other site. An overloaded leader always is.

**Fix.** If a lane that was freed comes straight back again, lateness no longer frees it. Only 1 s in time does, or the end of the 8 s.

**Test.** `LeaderChoiceTest.laneThatMakesEitherLeaderLateSoonStopsBouncing`: 229 handovers in 24 s before, and at most 9 after. On real processes the two lanes were handed over about 65 times in the 38 s of the backlog before, and 21 times
after, in one run each. In both, no emitter moved while ticks were seconds late.

`PeakScriptsTest` has ticks come ever later while workers stall. No emitter moves, hedges and cancels go, the status and an alert say that nothing else does, and nothing expires afterwards. It held before this fix too.

**What overload still costs.** Intents whose ticks are older than their age limit expire, as P7 demands. A fill waits in the log behind the older ticks, so its hedge is as late as they are. Letting it
overtake them had [orders on old prices count as fresh](nk1-reports-overtook-ticks.md).

**Left.** A site that turns late by itself, within 1 s of a lane's second bounce or of an overload, keeps the lane for up to 8 s. Its leader measures the same in both cases. `LeaderChoiceTest` has this as expected to fail.
