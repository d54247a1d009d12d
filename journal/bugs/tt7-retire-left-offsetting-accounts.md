# TT7: retire left two accounts open

**Found by** a model testing the operator's tools, before any release.

**Seen.** A strategy was long 1,000 in one account and short 1,000 in another. `retire` succeeded, and nothing could close them any more.

**Cause.** It looked only at the sum.

**Fix.** A replica lists the parts of its positions that are zero, and `retire` and `apply --prune` add them up by account.

**Test.** `OwnAccountsTest` and `ManualTest.theBooksShowAccountsThatOffsetEachOther`.

**Cost.** From cluster version 4. Such a strategy needs a `flatten` first, or `--keep-positions`.
