# The checker missed a fill that bore the same time as a replace

`FixLabTest` failed once after North's loss: a replace had "counted -50 shares as filled, which its order did not have then". Positions equalled the venue's. The test had deleted its evidence.

The gateway's count cannot be negative. The checker works it out from what the replace left resting, and from the order's fills before the replace's time. The built-in venue gives one time to all the requests that it reads together,
which eight runs showed about 370 times each, also before the speed work. If an earlier request of such a batch trades 50 shares with the order, the replace rightly leaves 50 fewer resting, but the checker did not count that fill.

The checker now goes by the order of the venue's record among equal times. `FixVenueTest.aReplaceRestsLessByJustTheFillsOnItsWay` plants the case, and one with a share too few.
The cause is inferred from the figure: those eight runs, with 12,000 replaces, had no fill ahead of a replace in one batch.
