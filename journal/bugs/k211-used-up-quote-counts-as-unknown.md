# In a backtest, a quote that was used up counted as an unknown queue

**Found by** a model reading the project's own journal.

**How it showed.** An order that joined that side got no fill from trades at its price.

**Cause.** The queue could not tell that from a side that a halt had emptied.

**Fix.** The matcher says whether orders have taken the quote.

**Test.** `QueuesTest`.

**Cost.** Backtests with queues can show more fills than before.
