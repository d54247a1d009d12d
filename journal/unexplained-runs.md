# Four runs that were not explained

Each was tried again with every node on one machine of 32 cores, once.

| What was seen | Now |
|---|---|
| `uneven.toml` let 23 to 37 intents expire with no fault | None of 137,527 expired, and no emitter moved. The p99 was 8.5 ms. About 160 standbys were over a second behind for some seconds, and `StandbyLagging` said so. No change was aimed at it, so one run does not show that it is gone. |
| `operated-9017`: an order came 115 ms after a link healed | The run of that seed passed, though its scenario may have changed since. The cause is not shown. An order that a link holds past its age limit is now refused by the exchange. |
| `headroom.toml` collapsed | It still overloads the machine: 750,253 of 960,379 intents expired. The time is lost before the leader has the ticks. The last intent to expire was caused 0.8 s after the peak. Its 4,000 strategies changed emitter 2,259 times in the peak's first 7.5 s, not at all in the rest of it, and 763 times after it. |
| A change that copies a large state lets intents expire | The twin cannot emit meanwhile: a change takes effect at one position, so both copy at once. A cure needs the copy made beforehand and kept up to date, which was not attempted. `ChangeScriptsTest.changeThatCopiesALargeStateCancelsNothing` is expected to fail. |
