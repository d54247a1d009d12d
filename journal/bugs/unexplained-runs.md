# Runs that were not explained

A review listed these. Each was tried again with every node on one machine.

| What was seen | Now |
|---|---|
| `uneven.toml` and three random mixes let intents expire with no fault | [Strategies that nearly fill a core](uneven-loads.md) |
| `operated-9017`: an order came 115 ms after a link healed | [Most likely held by the lab's link](operated-9017.md) |
| A slow log disk, and a witness that lost touch | [Two sick parts in each](slow-disk-and-lost-touch.md) |
| `headroom.toml` collapsed | [It still overloads the machine](overload-passed-lanes-back-and-forth.md) |
| A change that copies a large state lets intents expire | The twin cannot emit meanwhile: a change takes effect at one position, so both copy at once. A cure needs the copy made beforehand and kept up to date, which was not attempted. `ChangeScriptsTest.changeThatCopiesALargeStateCancelsNothing` is expected to fail. |
