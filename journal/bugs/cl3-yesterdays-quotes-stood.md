# CL3: yesterday's quotes stood after the open

**Found by** a model testing the connectors. The ITCH session turned at night, and an example traded on yesterday's quotes in a halted symbol.

**Cause.** The new session's empty quotes bore a time before the open, so lanes were never given them. Any other change of a quote at night was lost alike.

**Fix.** Each open after the first is followed by every symbol's bid and ask, as they stood at the open. They take the unused numbers just behind the open, so all other ticks keep the numbers that the former release gives them.
A handler hears of the open late, so the tape works the quotes out, and folds each tick that it forgets into a table. The quotes of an ended session are empty.

Empty quotes for all would have needed no table, but would be false for a book that has orders. Ticks on the tape would have changed the numbering, which two sites must share through an upgrade.

**Cost.** Two ticks for each subscribed symbol at the open, one scan of the tape, and two stores for each tick.

**Tests.** In `feed.SessionsTest`: `theOpenRestatesTheQuotesThatTheNightHasLeft`, `noQuoteOfAnEndedSessionStandsAtTheOpen` and `aHandlerThatTookItsTwinsBooksAtNightOpensWithTheSameQuotes`.
