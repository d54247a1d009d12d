# A halt of many orders froze the gateway

**Found by** a model testing sizes.

**How it showed.** After a halt of a strategy with 45,000 orders, another could not trade for 40 s.

**Cause.** The strategy's cancels queued behind the gateway's own. After a second its epoch was revoked, the next
emitter declared its whole outbox, and each answer walked all of that. Other strategies' orders also stood behind all
cancels in the socket.

**Fix.** The walk is skipped unless a count is open. From version 4 nothing is declared, a waiting cancel revokes
nothing, and cancels keep to a window.

**Test.** `RouterTest.manyCancelsGoAtTheVenuesPaceUnderOneEpoch`

**Cost.** As for [the close](sz1-close-of-many-orders.md).
