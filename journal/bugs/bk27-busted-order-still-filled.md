# A busted manual order was still called filled

**Found by** a model testing the firm's book.

**How it showed.** After a bust, the repeat of an order said "is filled. 100 of 100 have filled".

**Cause.** A replica followed a request only while its order was open.

**Fix.** Under the rule `ENDED_MANUAL_ORDERS_FOLLOWED`, every fill and bust counts towards its shares. An order that ended with fewer shares than were asked "has ended", and is not `done`. That also covers one that the venue cut down.

**Test.** `ManualTest.anOrdersSharesFollowABustAfterItsEnd`.

**Cost.** It waits for cluster version 4.
