# `resume '*'` filled both workers' heaps (CR1)

**Found by** a model testing the core, with 80 strategies of 11,000 symbols on heaps of 752 MB.

**How it showed.** After `pause '*'` and `resume '*'`, workers at both sites stopped for lack of heap.

**Cause.** Each change built the strategy's table of symbols again, and its backlog held on to the first one. No check of the heap counted those tables.

**Fix.** The table is a `SymbolIndex` that never changes. A change that keeps the symbols hands it on, and the backlog follows the new replica. Its maps hold no boxed entries. A new strategy's stand-in, a dry run and a move count 400 bytes for each symbol, so the command that would not fit is refused.

**Measured** with that fleet, once: 351 MB of live heap before the two commands and 365 MB after, with 80 tables both times. The finder saw about 470 MB before them.

**Not chosen.** One index for all strategies with the same symbols would save most of that heap. But what a strategy costs would then depend on its neighbours, and an admitted fleet could outgrow the heap by changing one symbol in each strategy.

**Tests.** `SymbolIndexTest` and `HeapLimitTest.moreSymbolsCountAsGrowthThoughTheCodeHasNoFields`.
