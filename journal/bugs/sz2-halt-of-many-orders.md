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

**The second cause.** The case still failed after that: all orders ended, but the other strategy waited 13 to 38 s. A
profile first pointed at repeated halts, which walked all orders again. Skipping those did not cure it. The status said
that no data login was open, though its connection had never ended. A link to the leader drops proposals once it is
full, and a member repeated only 2,048 of them every half failure timeout. Its ticks stood behind 45,000 cancels. Now
each applied input releases two more of the rest (`ProposerTest`). The halt then took 9 s in place of about 40.
