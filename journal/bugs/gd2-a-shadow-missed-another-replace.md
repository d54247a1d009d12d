# GD2: a shadow that replaced another order showed no difference

**Found by** a model testing the author's tools. The live jar moved its small bid, and the new one its large bid, to the same terms. `shadow` and `replay --diff` called that the same.

**Cause.** A request with no like for its own order was matched with one for any other.

**Fix.** Two changes are alike only if their orders are partners, or neither has one. It costs nothing.

**Test.** `ShadowTest.aLikeReplaceOfAnotherOrderIsADifference`.
