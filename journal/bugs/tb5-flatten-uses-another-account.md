# Flatten closes a position in another account (open)

**Found by** a model testing the connectors.

**How it showed.** A strategy bought under a profile with its own account. `flatten` sold in the house account, and said "is flat".

**Cause.** The books keep one position for each symbol, and no manual order names a profile.

**Fix.** None was built. It needs positions by account, through splits, adjustments, `set-positions` and restores. Repeating the last fill's profile is not enough: a position can lie in several, a profile's tags can route an order to a slow algorithm, and one that was removed would make closing impossible.

**Test.** `ManualTest.aFlattenClosesAPositionUnderTheProfileThatOpenedIt`, which is expected to fail.

**Cost.** Nothing.
