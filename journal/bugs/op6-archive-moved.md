# OP6: a new `archive` halted every lane

Found by a review. `cluster configure` accepted a new `archive`, and the exchange restarted without its older journal.

**Cause.** `Changes.losesDisk` compared only `data`.

**Fix.** The exchange's archive cannot change. A log node's new archive counts as a lost disk, so two of one lane cannot change at once.

**Test.** Two rows of the refusals in `SetupTest`.

**Cost.** The exchange's archive can be moved only by mounting it at the same path.
