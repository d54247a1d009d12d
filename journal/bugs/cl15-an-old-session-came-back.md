# CL15: an old ITCH session came back

**Found by** a model testing the connectors. One site lost its lines while the session turned, and then heard the old session's end. Strategies heard 1,585 old trades again.

**Cause.** That handler had moved on with its twin's books, and did not know the old session as a former one. It replayed it under new numbers, which made the sound site follow.

**Fix.** The end of a session begins none, unless the handler has no session yet. Besides, a new session's messages give no tick until they are newer than the last one, which also covers a session that repeats another under a new name.
Noting every session that was left as former was rejected: one stray session would lock the true one out. It costs nothing.

**Tests.** In `feed.SessionsTest`: `aSessionWhoseEndIsStillAnnouncedIsNotBegunAgain` and `aSessionThatRepeatsAnotherUnderANewNameGivesNoOldTick`.
