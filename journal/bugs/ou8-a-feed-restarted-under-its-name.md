# OU8: a feed that restarted under its name froze all quotes

**Found by** a model following outside reports. A publisher began again at message 1 under the same name. Its packets were dropped as copies, yet kept the feed alive.

**Cause.** A session was known by its name alone.

**Fix.** If a line's numbers go back while its times go on, the session starts anew. Disorder never does that. Slower lines, and a twin that is still in the old session, are ignored until they follow.
Waiting for a silence was rejected, since a busy feed passes the old count before then. It costs two more reads for each packet.

**Tests.** In `feed.SessionsTest`: `aFeedThatStartsAnewUnderItsNameIsFollowed` and `aSlowerLinesCopyOfANewSessionsStartIsNoFreshStart`.
