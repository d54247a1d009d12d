# A split that was undone loosened a group's limit

**Found by** a model testing this round's fixes.

**How it showed.** A limit of 100 became 3 at 1:40, and 120 when `1:1` undid that.

**Cause.** The new conversion rounded the limit, and a correction multiplied the error.

**Fix.** The lane keeps the limits from before the night's first split, and a correction starts from those. A limit is rounded down.

**Test.** `ApplyOrderTest`.

**Cost.** A field in the lane's summary, from cluster version 4.
