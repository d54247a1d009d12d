# Whole seconds hid a delay of market data

**Found by** a model reading the known limits.

**Seen.** A tick up to a second old could pass an age limit of half a second.

**Cause.** Such a tick got the time within its second that was nearest to the gateway's clock.

**Fix.** Such a venue gets a TestRequest each 100 ms. A tick is no later than the last echoed one, plus that gap and a round trip. So about 0.1 s can still go unseen.

**Test.** `WholeSecondsTest`.

**Cost.** Ten TestRequests a second, only at such a venue.
