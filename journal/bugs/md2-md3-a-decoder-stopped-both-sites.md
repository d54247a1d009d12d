# MD2, MD3: one bad message in a firm's decoder stopped both log nodes

**Found by** a model testing market data. A model reading the code found the third way, a vendor's thread.

**Seen.** An adapter threw an `Error` of a kind that nobody caught (MD2), or emptied a bid of a symbol number that was one too high (MD3). Both log nodes stopped, since both read the same message.
An uncaught exception on the thread of a vendor's library did the same, although the manual tells users to start such a thread.

**Cause.** `Hookup` listed three kinds of `Error`. `Decoding` checked a symbol only by reading its price, which a size of 0 skipped, so the tape failed later and outside any guard.
Below both lay one rule: any exception on any thread ends the process. That is right for a lane, whose state may be broken. A feed's handler holds nothing that cannot be fetched again.

**Fix,** at three depths.

| Where it fails | What ends |
|---|---|
| In a call of the decoder, with any `Throwable` | Its connection. `OutOfMemoryError` counts too, since one wrong length can ask for an array that no heap has. |
| In a tick with a symbol that the feed lacks | The same, at the call that gave it |
| Anywhere else on a handler's thread, or on a thread that the handler has started | The handler. `RestartingHost` closes it and its decoder, and makes it anew after 50 ms to 5 s. This holds for ITCH and FIX data too. |

Strategies hear a gap, and an alarm names the feed and the cause. A failure to make the first handler still stops the node, since its settings are then wrong.

| Turned down | Why |
|---|---|
| Catching around each callback of each handler | The handler's state is unknown after an exception, and the next feature would add a callback without the guard. |
| Ignoring an uncaught exception on any thread that is not Twinlane's | The library would be dead, and the feed silent until its heartbeat ran out. A thread group says which feed to restart. |

**The first fix loaded the jar again at each restart (BF2).** A model testing it showed that a library with a native part then failed at both sites for good, since such a part loads into one class loader only. `Adapters` now keeps one loader for each jar.

**Not contained.** A decoder that blocks, calls `System.exit`, or keeps enough to fill the heap. Nor FIX data in the gateway's log, which upgraded clusters keep until they set `data_handlers`.

**Tests.** `FailingFeedTest` plays all three ways on real processes. `FeedTrialTest.aTickOfASymbolThatTheFeedLacksFailsItsDecoderEvenWithNoSize`.
