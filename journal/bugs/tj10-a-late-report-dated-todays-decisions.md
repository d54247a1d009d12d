# TJ10 in the engine: a late report dated today's decisions

**Found by** a model testing the gateway. A fill of day 1 was heard on day 2. The cancel and the must-send hedge that it caused were cancelled unsent.

**Cause.** A decision's day is told by the time of its cause, and that was the report's. The gateway no longer dates a report before the open, but the simulated exchange's reports can lag its feed too.

**Fix.** From cluster version 4, such a decision is dated by the open of the day that its strategy is in. An ordinary order still expires, unless that open is within its age limit.

**Test.** `LateFillTest`.
