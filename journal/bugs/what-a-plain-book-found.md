# What a comparison with a plain book found in the ITCH handler

**Found by** a model writing [that comparison](../checks/checking-market-data.md).

| Seed | Seen | Cause | Fix |
|---|---|---|---|
| 0 | A new session kept the old statuses for up to 2 s. | Its start replaced quotes and levels only. | It tells the statuses too, under numbers that 0.4.0 leaves unused. |
| 184, 151 | After a gap, a lane heard over a second of ticks again. | One site had given up a loss and numbered the same messages anew. The lane came from the other site, and was sent all of them. | A lane with a number that this handler never had goes on from the time at which it first asked. |
| 5 | The day's last ticks were lost with no gap. | A loss was sent as a skip and then a gap, and the lead moved between them. | The gap goes first. |
| 62, 250 | A feed that started anew under its name gave a false trade. | Messages of the old session came from the twin, or waited behind a gap. | Those are refused, and a fresh start is also noticed during a repair. |
| 93, 135 | After a loss at night, the day lacked trades and no gap was told. | Only a loss after the open was a gap. | A day that opens on partial books begins with one. |
| 638 | Trades bore a later time than their own. | A late handler took its twin's time when it leapt past its numbers. | It takes only the numbers. |

**Test.** `ReferenceMarketTest`, with those seeds.

**Cost.** A lane that changes numberings loses up to 50 ms more within its gap.
