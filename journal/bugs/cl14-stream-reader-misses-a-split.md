# The stream's reader missed splits and renames

**Found by** a model testing the clients.

**How it showed.** After a split and a rename, `positions.py` held positions for a flat strategy.

**Cause.** The stream named a symbol only by its ticker, and told of neither.

**Fix.** With `symbols=true`, rows bear the symbol's number and their order's day, and events give each symbol's name and splits. The reader keeps each day's sum, so the order in which lanes arrive does not matter. A row for each split would have needed an order across lanes, and new CSV columns would have moved the last one.

**Test.** `LaneChangeTest`.

**Cost.** The reader starts from the first fill again if its file is from the earlier version.
