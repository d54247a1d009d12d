# The audit took a restatement for a replace, and saw a self-trade

**Found by** `venue-storm` in CI: "the firm's orders in S34 crossed after 8Levv00001NAOLd4ygRF (and 17 more)". The same code had passed before, and the run's files were not kept.

**Cause.** The checker was wrong. `book.csv` did not say which request made a change, so `firm.requests` matched a replace to the first change with the same time, strategy, symbol, side and quantity.
The FIX venue gives one time to all that it reads in a batch. A market maker's rungs have 100, 200 or 300 shares, and a surprise halves an order. So one rung could be restated from 200 to 100 in the instant in which another was replaced to 100.
The restated order then got the replace's price, and the replaced order kept its old one. Once the market passed that price, each request in the symbol was a breach. The same slip could hide a real crossing.

**Evidence.** One run of the scenario with the new column had 322 replaces, and the old matching gave one of them to the wrong order: a market maker's, in S34, with 100 shares. It led to no crossing in that run.
So the slip is real and is in that symbol, but that it caused the failure in CI is an inference. The run was on three crowded cores. Its progress could not be judged, and its reader of the stream was still behind when the desks stopped, which the audit counts as a breach.
A second run passed, and none of its 2,381 replaces was mismatched.

| Guess | Why not, by reading |
|---|---|
| A restarted venue loses its orders' marks, or is killed before a self-trade's cancel | The FIX venue cancels all that rests before it takes a request. |
| An order was sent without its mark | A deployment and its binding share a batch, and `OrderMapping` marks every new order and replace. |

**Fix.** Both venues write `request_id` in `book.csv`, and the checker guesses nothing. That also closes two holes: it now follows the price of the gateway's own trims, and it sees orders that rest crossed until a cancel.

**Tests.** Three in `tools/audit/test_firm.py` fail with the old matching. `MatchingTest` and `EitherEngine` check the column.
