# PR5: "safe to stop" ignored a slow witness

Found by a review. With the witness 600 ms away, a log node was called safe to stop. Then every intent expired.

**Cause.** `Cover` asked whether the other members served, and not how quickly.

**Fix.** `RemainingWay` adds up the input, disk and link delays that the two other members measure. Over two thirds of the lane's shortest age limit is an obstacle.

**Test.** `SecondCopyScriptsTest.siteCannotBeLostWhileTheWitnessIsTooSlowForTheOrders`.

**Cost.** A cluster whose witness is always that far away always has `SiteCannotBeLost`.
