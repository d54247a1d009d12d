# Restating and limiting positions

**One position alone (Z7).** `set-positions` with one symbol erased 255 others and named none. Merging in the client was rejected: it would have to send the others back at a rounded average price, and a day could turn in between.
So `CORRECT_POSITIONS` is an action of its own, and the rehearsal returns what a full replacement would erase. Without `--only` or `--clear-others` that is refused. Making `--only` the default would have changed the meaning of existing scripts unsaid.

**A split (Z17).** After 100 at 100 was restated as 200 at 50, the day opened at -10,000, since the mark stayed at 100. At first, a new quantity at about the same total cost or value was taken for a split.
Scaling the last price was rejected, because it is wrong if the split is booked a day late and that price is split already. Before the day's first tick the price is forgotten, and that tick is the mark, which leaves the overnight gap out of the day.
Later in the day, the mark is scaled only if that brings it nearer the last price.
100 bought at 80 and closed at 100, corrected to 125 at 80, also kept its value and lost the overnight gain. A second guess excused positions typed at the old cost price or at the mark, but 160 at 50 cannot be told from a split at all.
So nothing is guessed now: `--split` logs the action `SPLIT_POSITIONS`. A mark on each carried position was rejected, since those stay in the deployment, and a split happens once.

**The default limit (Z13).** 100,000,000 shares guarded nothing, and no number of shares suits both a penny stock and one at 2,000. A new deployment that names no position limit may hold twice its largest order's worth in a symbol: 20,000,000.
Tying it to `--max-notional` keeps feeds with fractional units working. At first it was just twice that, fixed at deployment, which trapped a strategy that began with small orders. Now it is never less than 20,000,000. Following a later change of `--max-notional` was dropped, since it also raised a limit that an operator had chosen at the same figure. The examples stop at 50,000 shares, which is about half of it at the generated market's highest starting price.

**Tests.** `BooksAfterChangesTest`, `ChangingTest`, `HarnessTest`.
