# A record left by a change of lanes held the log for good

**Found by** a model testing the operator's tools.

**How it showed.** After a change of lanes, the worker was drained and stopped. The old lane's log was never trimmed again.

**Cause.** `drain` moves only listed strategies, and the empty record still needed the log.

**Fix.** The lane abandons such a record once its worker is drained. Later busts need no replica of it, since the log nodes pass them on.

**Test.** `LaneChangeScriptsTest`.

**Cost.** None.
