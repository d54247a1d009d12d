# K409: the replay of a busy session never caught up

**Found by** a model reading the feed handler. It is now reproduced.

**Seen.** Both handlers restarted 15 s into a session of 36,000 messages a second. With the server 80 ms away, they were 840,872 messages behind 20 s later. With a server that answered every 15 ms, they fell behind for good.

**Cause.** A repair had at most 64 requests under way, and was given up only if it stood still.

**Fix.** It asks for as much as came in the last 250 ms, up to 2,048 packets. One that has lost ground for 30 s is given up, as [a loss](k205-partial-books-gave-false-quotes.md). Sizing the window by the last burst of answers was tried first, and changed nothing, since repeated requests spread the answers out.

**Test.** `feed.SessionsTest.handlersThatRestartInABusySessionServeAgain`.

**Cost.** More requests at once to a server that answers them.
