# Backtests over several files, with fees and queues

A backtest took one file, charged nothing, and filled a resting order at the first trade at its price. So it flattered a market maker most, and nobody could see its orders.

## Several files

| Option | Why not |
|---|---|
| Play the files one after another, each as a day | Vendors also split by symbol, and quotes from trades. Symbols' numbers and the scale of sizes must be the same on all days, so all files are read first anyway. |
| Keep each file's spool open and merge while playing | 1.5 MB and a file handle for each file, and a year of ten symbols is 2,500 files. |
| Copy all into one spool, and merge from there into another | Chosen. The backtest sees one market, as before. It takes twice the temporary disk for a while. |

Merging makes a new mistake possible: a file beside its own gzipped copy would double every trade. So two files with one symbol's quotes or trades for the same time are refused.

An order in flight over a close had hours to land while a night was at least an hour long. Files of a market that never pauses can be microseconds apart, so the matcher now rejects what was decided before the open.

## Fees

A table for each symbol with fixed keys for maker, taker and levies would need a rule for which table wins. A list of charges that all add up needs none, and is how a broker's statement reads.

Fees stay out of the replica's books, since a cluster has none there and a strategy must decide alike in both. The columns for fees appear only with `--fees`, so a program that reads the released files is not disturbed.

## Queues

The model lives in the one matcher, as a number on each resting order. Depth was not used: only ITCH files have it, and a result should not depend on whether the strategy asked for it.
Where the top of the book cannot tell, the model takes the worse case: cancels are behind the order, and an empty side moves nobody up.

## A later trial

Fees and queues on two tiny days came out as worked out apart, and 100 other spellings of a fee file and a file of trades gave no silent misreading. Reading the code found two faults:

- A file with no column of symbols takes its name for one. So files named by date made a symbol of each day, and `quotes.csv` and `trades.csv` made two that never met. Such names are now refused. Dropping the date would be a guess, since it may be a contract's expiry.
- `days.csv` dated a day by its close, which for New York's evening is the next day in UTC. It now takes the middle.

One flaw is left, on the cautious side: while the strategy has itself used a quote up, the queue model counts that side as unknown.
