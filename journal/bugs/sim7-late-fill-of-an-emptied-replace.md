# A late fill was booked to a replace, and not to its order

**Found by** the simulator.

**Seen.** The position was right, but the fill had the wrong order's ID and no tag.

**Cause.** The venue had answered a replace by cancelling the order, and went on using that replace's ID. The gateway counted the replace as rejected, and forgot its ID.

**Fix.** From version 4, the ID under which an order ends is one of that order's.

**Test.** `CheckedReportsTest.aLateFillMayBearTheIdOfTheReplaceThatEndedItsOrder`.

**Cost.** None.
