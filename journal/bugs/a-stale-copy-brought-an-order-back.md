# A stale copy of a fill brought its order back

**Found by** a seed of the simulator, at a venue that repeats fills on other logins.

**Seen.** An order that had filled rested again in the books. The gateway cancelled it every 10 s for good, and the day never settled. Positions were right.

**Cause.** The order's own login was down, and other logins repeated its fills but not a correction. The first copy of the fill behind that correction was left to wait, and the last fill was booked.
A second copy of the waiting fill then passed for the latest, since nothing was owed.

**Fix.** From cluster version 6, a copy is not the latest if it is no later than the last copy and leaves more resting. Neither sign suffices alone: a timestamp can stray, and a bust can let shares rest again.
Also, a refused cancel that calls an order filled now proves its end, if its strategy has already heard of that end.

**Tests.** In `CopiedFillsTest`: `aSecondCopyOfAnEarlierFillDoesNotBringItsOrderBack` and `anOrderThatOnlySeemsToRestAgainEndsOnceTheVenueCallsItFilled`.
