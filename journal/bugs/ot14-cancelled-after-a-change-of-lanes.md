# Unacknowledged intents were not listed after a change of lanes

**Found by** a model testing the operator's tools.

**How it showed.** `cancelled --unacknowledged` listed "0 of 25".

**Cause.** The counts went by the old record's alias, and the rows by the name.

**Fix.** Both go by the strategy's number, and a name also selects its earlier records.

**Test.** `LaneChangeTest`.

**Cost.** None.
