# A repeated signal was heard twice after a change of lanes

**Found by** a model testing the clients.

**How it showed.** With over 500 sources, a confirmed batch was logged again in the new lane.

**Cause.** The arrival has room for 500 sources.

**Fix.** The mover logs all sources in the new lane first, 500 at a time. They push no other source out.

**Test.** `LaneChangeScriptsTest`.

**Cost.** An entry and a message, from cluster version 4. One strategy takes along at most 32,768 sources, which is four users' full room.
