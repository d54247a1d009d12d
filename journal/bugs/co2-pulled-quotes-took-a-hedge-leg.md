# CO2: pulling quotes took a pair's hedge

**Found by** a model testing the core. A surge made a strategy late. Its first leg had filled, and the runtime cancelled the second.

**Cause.** A hedge was known only by its age limit, and later legs have the ordinary one. [That was chosen](../falling-behind.md), because sparing only the later legs would leave half a pair.

**Fix.** The venue marks an order when a later leg follows it, and spares all legs.

**Cost.** A late strategy's linked orders go on resting at their old prices.

**Test.** `exchange.FencingTest.pullingQuotesSparesEveryLeg`.
