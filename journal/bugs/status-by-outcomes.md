# What an event or a status is about

**EVENTS.** The dashboard picked a strategy's events by their words. A strategy named `feed` got other lanes' alarms, and a grant of many strategies names only three.
Each event and alert now carries its strategies, or says that it concerns all that its source serves, and the desk filters by that. `MonitorTest` has the cases.

**ALLEXPIRE.** Under overload at a FIX venue, every intent of one strategy was cancelled unsent for 6 s while its state was `trading`. The status looked for a cause that lasted 250 ms, and none did.
It now also goes by the log's outcomes: cancellations that span 1 s, with nothing taken between them, make it `waiting`. Those of a halt do not count. One that is over 2 s old is forgotten, or an idle strategy would wait for good.
So a strategy that sends less often than that gets only `IntentsCancelledUnsent`. `ExpiriesTest` and `HealthTest` cover the rule. The overloaded run was not repeated.
