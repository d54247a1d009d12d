# RK6: the confirmation of a cancel through another login was dropped

**Found by** a model checking clients' records against the promises, once in 35 clusters.

**Seen.** An order was cancelled through another login while its replace was in doubt. `orders` listed it for 4.5 s more, seven changes went out for it, and an alarm said that the venue had never reported its end.

**Cause.** A confirmation that could not end its order on arrival was thrown away.

**Fix.** From cluster version 6 the order keeps the confirmation's time and total. It ends once no replace is in doubt and its fills have reached that total. A replace that the venue accepts at a later time voids the confirmation.

**Test.** `CrossCancelTest.aConfirmationEndsItsOrderOnceTheReplaceInDoubtProvesUnsent`.
