# `explain` said that a FIX venue had been sent an order which it never saw

**Found by** a model reading the transcript of the drill `move --fix`.

**Seen.** An intent that reached the gateway too late was explained as "It was sent, but came too late, and the exchange did not take it". No FIX message had been written.

**Cause.** The record has one reason for both kinds of venue, and its words were those for the simulated exchange.

**Fix.** The note says that the worker sent it, and that at a FIX venue the gateway did not pass it on.

**Test.** `ExplainedNotesTest.anOrderThatCameTooLateIsNotCalledUnsent`.

**Cost.** None.
