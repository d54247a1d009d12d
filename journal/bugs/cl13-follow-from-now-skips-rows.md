# A stream from now left out rows while no desk answered

**Found by** a model testing the clients.

**How it showed.** `export fills --follow --after now` said that it would be resumed, and left out the fills up to its first connection.

**Cause.** It sent the word `now` again at each attempt.

**Fix.** It exits with 1 if it breaks before it has a cursor. Starting from the command's own time was the other way, but that machine's clock need not agree with the venue's, so rows could still be missed.

**Test.** `FollowFromNowTest`.

**Cost.** A script that starts during an outage must start the command again.
