# More statements were misread (OP4, OP5)

**Found by** a model testing the operator's tools.

| The file had | It was read as | Now |
|---|---|---|
| "Short Positions", and under it a fund's name with "Long/Short" | Longs | That name ends no list of shorts. |
| A closing row "Total Short Positions" | Longs | A total's words count for the unsigned rows above it. |
| "Securities Sold, Not Yet Purchased" | Longs | It is a title of shorts. |
| `Quantity` 300 beside `Position` -300 | A long | A negative number there marks a short. |
| Commas between cells, with `"187,25"` in one row and `1.000` in another | 1 share, for 1,000 | One decimal comma puts every number that reads both ways in doubt. |

Each such file is refused, with its line and the remedy.

**Left.** Shorts are still known by a list of words, so other words can pass. A file whose every number reads both ways is read with a decimal point.

**Tests.** `BrokerFileTest.shortsThatOnlyTheirSurroundingsShowAreRefused` and `oneDecimalCommaPutsTheOtherNumbersInDoubt`.
