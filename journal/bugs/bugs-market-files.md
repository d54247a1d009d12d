# Market files that were misread without a word

**Problem.** Files in real vendors' layouts parsed cleanly and gave wrong ticks, so a backtest made money that no market offered.

**Why the tests missed it.** They tried hundreds of ways to *spell* one meaning (separators, marks, encodings), and damage. The property tests wrote files with
the reader's own idea of what a cell means. No test had a file whose cells meant something else, and the only LOBSTER sample was deep enough to hide the rest.

| Case | Root | Now |
|---|---|---|
| 04: changes to a book were trades | Any price without a kind was a trade, and the refusal advised dropping the kind | Headings, sides and actions of depth files are refused. Beside best quotes, such rows give only their quotes. |
| 05: an emptied side kept its quote | The price was looked at before the size | A size of 0 wins, whatever stands for the price |
| 06: the advised scale flattened prices | The advice was a constant | The refusal waits for the last row, and gives the scale that keeps every price. A scale that rounds says by how much; one that rounds to 0 is refused. |
| 09: one side a row | Zeros always emptied a side | If a symbol's first rows turn from side to side more often than they have both, zeros are no news, with a note |
| 10: a negative price in a symbol left out | Symbols were filtered after parsing | Before |
| 11: times without colons; a change of the clocks | All digits were a count, and all local times UTC | `hms`, `ymdhms`, `--time-zone`. A count that spells a clock and fits no era is refused. |
| 12: marks on stub quotes | The mark was always the middle | Only while the spread is at most a fifth of the ask. Otherwise it stays, within the quotes. |
| 12: fills at night | Quotes stood for ever | They lapse after an hour with no row |
| Halts in ITCH, and in LOBSTER too | Skipped | Both sides show as empty until trading resumes |

## How shallow is too shallow

LOBSTER omits what happens beyond its depth, so an order that drifts out of sight and is deleted there stays in a rebuilt book. I cut the 50-level AAPL hour
down to fewer levels, and compared each rebuilt best bid and ask with the 50-level rebuild.

| Levels | Messages | Right | Levels later found to have vanished |
|---|---|---|---|
| 1 | 25,670 | 20.4% | 2,143 |
| 5 | 60,316 | 53.7% | 1,176 |
| 10 | 72,941 | 77.2% | 637 |
| 20 | 82,268 | 92.3% | 214 |
| 30 | 86,429 | 96.2% | 120 |
| 50 | 91,879 | the reference | 0 |

**Wrong guess.** I meant to refuse by the number in the file's name, below ten levels. Ten levels are still wrong at 23% of instants, and files get renamed. The count
of vanished levels tracks the error and needs no name, so more than one in 1,000 messages refuses the file. With the order book file beside it, the one-level
file gives 29,725 ticks, as many as the 50-level rebuild.

## Quotes at night

The simplest cure was to give ticks that empty both sides. I did not build it: a file of daily quotes would double in ticks, half of them inventions that the
strategy must handle. The reader instead tells the backtest when quotes lapse, and only the matcher forgets them. The silence is judged over all rows, so
choosing one thin symbol does not make nights. ITCH and LOBSTER never lapse, since their books are exact.

## Other spellings

Five samples were saved again in 273 ways. Changing a symbol's case, width or final period makes a second symbol, with a note. Exponents in an order book
file are refused on purpose, as in the messages. Every other variant gave the same ticks, a changed symbol that was meant, or a refusal that names its cause.
