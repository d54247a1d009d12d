# A change of lanes counted a loss twice

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** A firm that had lost 6,010 of 10,000 was stopped by a move at night.

**Cause.** Both lanes had the strategy's profit until the old record was vacated.

**Fix.** A name counts once, by its latest books.

**Test.** `LossSumsTest` and `GroupBookTest`, in `aStrategyThatIsInTwoLanesCountsOnce`.

**Cost.** None.
