# A position with no price could not be closed

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** Every order that closed a position from `set-positions` got `NO_MARKET_PRICE`, while its symbol had
not ticked.

**Cause.** The exception for closing orders was tied to two reasons for having no quote: a dropped symbol and an old
price.

**Fix.** It now holds whenever there is no quote to judge by. That also covers an emptied book. No band is checked
against a cost.

**Test.** `ClosingTest`. Without the rule, 75 of its 150 seeded markets keep a position open.

**Cost.** It takes effect from cluster version 4.
