# Explain denied an order that was still waiting

**Found by** a model testing the connectors.

**How it showed.** A hedge waited for a venue that was down, and a later order was accepted at another. `explain` said that no such order was known.

**Cause.** It took any later outcome as proof, but intents keep their order only at each venue.

**Fix.** For a strategy with several venues, the outcome is `unknown`.

**Test.** `AuditTest.aLaterOutcomeAtAnotherVenueRulesNoIntentOut`.

**Cost.** Such a strategy's made-up IDs are less often refused.
