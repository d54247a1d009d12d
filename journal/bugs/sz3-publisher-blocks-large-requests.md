# A publisher's slow posts kept all large requests out

**Found by** a model testing sizes and stress.

**How it showed.** A publisher kept 32 chunked posts open. An operator's upgrade and batch of signals then timed out.

**Cause.** A chunked request reserved the largest body of its route, with no deadline, in one queue for all users and routes.

**Fix.** Signals have their own room, a user can hold only a fifth of a room, and a body that trickles is ended. Threads are shared in the same way, so a viewer cannot take all streams either.

**Test.** `OverloadTest.aPublishersSlowPostsKeepNobodyElseOut` and `RoomTest`.

**Cost.** One publisher has at most four chunked or full-size batches under way at once.
