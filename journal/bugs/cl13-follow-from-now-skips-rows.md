# A stream from now left out rows while no desk answered

**Found by** a model testing the clients.

**How it showed.** `export fills --follow --after now` said that it would be resumed, and left out the fills up to its first connection.

**Cause.** It sent the word `now` again at each attempt.

**Fix.** After a failed first attempt it asks for the log's time, takes off how long it has waited, and reads all since then. Its own time of day would not do, since that need not agree with the venue's. The first fix only exited with 1, which lost nothing silently, but gave up on a stream that could be had.

**Test.** `FollowFromNowTest`.

**Cost.** It may give a few rows from just before its start. The simulated exchange's clock jumps over each night, so there a wait that spans an open still starts too late.
