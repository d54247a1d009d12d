# Signals were refused for good during a change of lanes

**Found by** a model testing the clients.

**How it showed.** `publish.py` got a 400, and exited.

**Cause.** The old lane's refusal went to the publisher, and between the lanes no strategy had the name.

**Fix.** The desk waits and follows the strategy. When time is up, or the strategy is between lanes, the answer is a 503.

**Test.** `LaneChangeTest`.

**Cost.** None.
