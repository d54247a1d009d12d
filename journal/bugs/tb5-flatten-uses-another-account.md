# Flatten closed a position in another account

**Found by** a model testing the connectors.

**Seen.** A strategy bought under a profile with its own account. `flatten` sold in the house account, and said "is flat".

**Cause.** The books kept one position for each symbol, and no manual order named a profile.

**Fix.** Replicas add fills up by profile, through splits, changes of lanes and restores. Each flatten tells them which profiles share an account. Closing each profile by itself would be wrong: a strategy that buys over one route and sells over another would trade its whole day's volume again. A profile that only routes, or that was removed, counts as the usual account. Shares that no fill explains offset the others first, so a position from before the upgrade causes no needless trade.

**Test.** Five cases in `ManualTest`, and `OwnAccountsTest`.

**Cost.** One more write a fill, 64 bytes a symbol and 0.8 KB a strategy, from cluster version 4. Beyond eight profiles in one symbol, fills count as unexplained. `order` still trades in the usual account.
