# FX6: a cancel that was on its way took no other login

**Found by** a model testing the gateway.

**Seen.** With `cross_cancel`, an order whose cancel had its number when the login was lost rested until that login was back.

**Cause.** Only doomed orders were cancelled through another login, and a strategy's cancel doomed its order only if it was chained or refused by the gateway.

**Fix.** From cluster version 6, an unanswered cancel on a lost login dooms its order.

**Test.** `CrossCancelTest.aCancelThatWasOnItsWayAtTheLossGoesThroughTheOtherLogin`.
