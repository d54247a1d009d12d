# Z18, NR2: backtests gave wrong figures without a word

Found by trying the product as a new user would. The backtest borrowed the simulated exchange's matcher, which is made to keep a load going, and the readers guessed where a file was ambiguous.

| What was wrong | Now |
|---|---|
| Quotes of several venues replaced each other | Refused, with the ways to go on. Merging them into a best bid and offer was not built: stale and crossed quotes need rules of their own. |
| Five orders of 400 each filled against one offer of 500 | A quote is used up. The simulated exchange still shares it, or a few of 400 strategies would take every quote and the reference load would change. |
| A price off the tick filled | It is rejected, as is a quantity off the lot. |
| A bid of 99 filled at 99 in a reopening at 80 | A trade in an emptied book fills at its own price. Ticks have no mark for an auction, so the empty book stands for one. |
| Several days were one, so a day order filled next morning | A night closes the market and opens the next day. |
| ITCH and LOBSTER runs were dated 1970, and `--time-zone` was ignored | The day comes from the file's name. |
| The drawdown was marked between the two sides of a row: 995 for 10 | The value counts once all ticks of one time are in. |
| What a gap in the last prices means was guessed from the first 200 | Refused where it matters, with `last=` or `trade=` to give. |
| A column of milliseconds was ignored | Refused until it is named or ignored. |

A cluster keeps the reading that it was made with, so the refusals belong to `Reading.FOURTH`, and `PriceGaps` stays for the third. The tests of the guess now require the refusal, the same trades
once the role is given, and the same from the third reading.

**Left.** A future's multiplier needs the table of instruments.

The first fix refilled a quote whenever its size changed, which its tester found. What was taken now counts until the price changes.
