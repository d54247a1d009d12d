# What ten thousand FIX seeds found

Early writes and several venues had met only a few hundred seeds of `sim --fix`. Of 9,938 new ones that ran to their end, at `38ccba44` and `d697689a`, 23 failed, in four ways.
The 21 of `d697689a` were run again on that commit with the fixes laid over it, so that they kept their meaning. All held, but the fix for the night was then taken back.

| Seeds | First | What happened | Cause |
|---|---|---|---|
| 6 | 4011061 | A later leg reached a venue while its first was unanswered at another. | The gateway |
| 12 | 4006073 | An emitter stayed away from home while the market was closed. | The gateway |
| 1 | 4009161 | A strategy waited for good after a session Reject was lost with its site. | The simulated operator |
| 4 | 4016079 | A lane stood behind a full witness. | The simulated operator |

**The leg.** `EarlyWriter` let a later leg follow the strategy's last early write, which it took for the leg before. But a new emitter skips what it has inherited, so that write was an unrelated order.
It now compares the IDs (`VenuesTest`). Neither model could show this: `gateway.pml` has legs and no early writes, and `counting.pml` the reverse.

**The night.** Only pulses moved the feed's time, in uneven steps. In one seed home's figure went from 17.6 to 22.8 ms and its twin's from 13.9 to 18.6, so their difference kept crossing the judge's margin, and home never rested.
A time that followed the member's clock by 20 ms, as at `517bd189`, mended all ten seeds tried. But a strategy with an age limit of 22 ms then could not trade at night (seed 4039006), which is worse. Pulsing as fast as by day was not tried, since the night's log would be 2.5 times as large.
The feed's time lay 10 ms behind the log's for the sake of ticks, and at night there are none. So it now runs at the clock's pace anywhere within those 10 ms, which is even and never older than before (`NightTimeTest`).

**The operator.** It settled the request whose Reject was lost, but not the unsent ones in doubt beside it. And it let a leader with a stalled disk declare the sound site gone, so two lanes gave up different sites.

Seed 931036, an earlier failure, shows at `6d2e9d1e` and holds at its child `36b09b08`, which tells a silent gateway that the other site is gone.

The slow return after everything restarts had [another cause](withdrawals-in-single-file.md).

## The next nine thousand

With the new faults, seven of about 9,000 seeds failed.

| Seeds | Cause |
|---|---|
| 3 | [A suspended gateway's clock](a-suspended-gateway-wrote-late.md) |
| 2 | The simulated operator. A manual order and a second rebuild waited for each other, and a vouch was dropped whenever a status was on its way. |
| 1 | The fake venue threw when a connection ended before it had opened. |
| 1 | [A diverged twin's outbox](a-diverged-twin-declared-too-little.md) |

## Seeds 4501 to 12282

| Build | Seeds | Failed |
|---|---|---|
| `76e9875a`, without `--fix` | 4501 to 7500 | None |
| `76e9875a` | 4501 to 7145 | 5955 |
| The first mend of [the diverged outbox](a-diverged-twin-declared-too-little.md) | 7146 to 9372 | 8059, 8578 and 9358, through that mend. They hold with the second. |
| The second, `5bd3b41a` | 9400 to 12282 | None |

**5955 is open, as SETTLE.** A lost Reject kept a count from balancing, so the operator settled an intent that was in doubt. The gateway counts a settled intent as taken.
The next emitter then cancelled an earlier must-send intent, since it would have arrived out of order. The cause is read from the trace, and `EarlyWritesTest` shows the same outcome.
To count it as not taken would break P3 if the venue had rejected it, and `settle --rejected` does not say which of the two happened.

**7046, at `980f31db`, is a false alarm of the check, which stands unchanged.** A TWAP held 1,700 and 2,500 shares when its group's limits fell to 579 and 1,893. It wanted only to buy, so it was rightly denied for 30 s.
Just before, its worker had caught up and made 15 intents from old entries, which expired. The check saw those, and no later order that arrived.

## Twenty thousand seeds at `de957c56`

Seeds 1 to 20000 took 780 s on 32 cores and Java 25. **19,996 held and four failed.** Each of the last three was replayed on Java 17, and its cause is read from the trace. None is mended, and only the first has a test.

| Seed | Failure | Cause |
|---|---|---|
| 5955 | A must-send intent was cancelled. | SETTLE, above |
| 14716 | A cancel's symbol or side was not its intent's. | A spoiled emitter had sent the order, and the cancel came from its twin's state after the rebuild. The gateway wrote the terms of the order that it had sent. So the twins probably made different orders under one ID, as in ST1. |
| 17048 | The simulated operator stopped. | The rig parsed an overdue ID of 10 characters as an intent's. It was probably one of the gateway's own cancels. |
| 18024 | A change of the groups was refused as overtaken. | The rig's change number 5 had been logged 5 ms before. Whether its repeat was refused, or another change, was not traced. |
