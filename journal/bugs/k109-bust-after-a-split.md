# A bust after a split counted in old shares, and limits were not split

**Found by** a model reading the manual's caveats, and shown on real processes.

**How it showed.** A fill of 100 was busted after a 1:10 split, and the books showed a short of 90. A reverse split also loosened limits in shares.

**Cause.** A replica forgot a split once it had booked it.

**Fix.** It keeps its latest splits, each with the position that it met. A trade of an earlier order is added to that position, and the books get the difference that this makes, closed fraction included. Limits in shares are converted for the symbol, in the replica. Changing them in the deployment would affect the other symbols, and the next `apply` would undo it.

**Test.** Three cases in `ContractsTest`.

**Cost.** About 6 KB in a usual replica, and a new section in the luggage, from cluster version 4. A group's limit in shares is converted by lane 0's leader, as it logs the split.
