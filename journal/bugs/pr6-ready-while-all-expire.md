# PR6: READY, while every intent expired

Found by a review, with an age limit of 40 ms and orders that took 55.

**Cause.** The status compared the delay with the age limit or the ready lag, whichever was more, and left out the emitter's margin.

**Fix.** The status and the emitter use one rule, `Order.tooOldToSend`. Two renewals in a row must say so.

**Test.** `SicknessStatusTest.loneWorkerThatIsTooLateOnlyForAShortAgeLimitIsNotTrading`, which failed before. The review's script now passes.

**Cost.** Some of the simulator's seeds draw an age limit that their sound links cannot meet, and the status now says so. The check of progress accepts that one obstacle, if the delay is no more than sound links explain.
