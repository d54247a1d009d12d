# A venue that counts anew got too large a replace

**Found by** a model testing the connectors.

**Seen.** 60 shares were to rest and 100 did. The trim asked for 100 again.

**Cause.** A replace always added the fills so far.

**Fix.** From version 4 the gateway learns this from the first such answer, and unlearns it from one that counts fills.

That answer may also have [overtaken a bust](tl4-a-bust-teaches-recounting.md), so it is in doubt for 2 s. At first, other replaces went on being too large meanwhile, and any correction began the doubt anew. Now they wait, and only [a bust of such an order](tq1-a-trade-hid-the-bust.md) counts. The setting `replaces_what_rests` makes the first replace right too.

**Test.** In `CheckedReportsTest`: `aVenueThatCountsAnewIsAskedOnlyForWhatIsToRest`, `noSecondReplaceIsTooLargeAtAVenueThatCountsAnew` and `norIsTheFirstIfTheSettingsSaySo`.

**Cost.** During the doubt, a replace of a partly filled order can expire, or be rejected if it holds up others.

**Left.** Without the setting, the replaces that are sent before the first such answer are too large for a round trip. No default is right at both kinds of venue. With 30 filled and 20 to rest, FIX 4.4 wants an OrderQty of 50, and ends the order at anything up to 30. The other kind rests too much at anything over 20. Both say the same until then. A default of 20 would end orders at every venue that keeps to the standard, so the default is the standard's. `norIsTheFirstWithoutThem` is expected to fail.

## A second attempt

Call the fills F, what rests L, and what is to rest W. An OrderQty of Q leaves Q − F at a standard venue, and Q at the other kind.

| Option | Result |
|---|---|
| The safe reading: Q = W until an answer counts fills | Built, in three lines, and taken out. The venue that counts anew got no excess. At a standard mock, on real processes, an order with F = 200 and W = 100 was cancelled in place of replaced. The simulator's first FIX seed broke F12's check of the total. Every new cluster at a conforming venue would pay that. |
| Probe first, with a replace of the gateway's own at Q = L | Reasoned only. It is harmless at both kinds if L > F. Otherwise it ends the order at a standard venue, and half of an order of two lots is such a case. It would add a state and a setting, and leave the issue open. |
| Cancel, and send a new order under the replace's ID | Reasoned only. It is right at both kinds, but never shows the style. So a standard venue would lose atomic replaces of partly filled orders, and a refused replace would leave no order. |
| Let `venue certify` find out | It cannot make a test venue fill a part of an order. |

If F is at least L and W, every Q either ends the order at one kind of venue, or rests too much at the other. So the issue stays open.
