# PC1, PC2, PC4, PC5, US4: accounts, splits and repeats disagreed on a position

**Found by** a model checking the promises, and one playing a new user.

**Seen, cause and fix** are in [the model of a position](../one-start-of-day.md). Two leads had the same root, and proved true. `set-positions` without `--split` booked a false loss, and an unchanged fleet file undid a split's conversion of a group's limit.

**Tests.** `AccountsOverDaysTest`, `FirmAtTwoVenuesTest`, `GroupSplitsTest`, `ApplyOrderTest`, and cases in `ManualTest` and `ContractsTest`.
