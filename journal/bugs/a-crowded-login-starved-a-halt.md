# A crowded login starved the gateway's own cancels

Overloaded runs of the lab had rejected cancels that were not made up for in time, and orders that arrived too old or after a halt (F6).

**Cancels.** The gateway's own cancels waited while 512 requests were under way on their login, whoever had sent those. Strategies that kept the login so busy held up a halt's cancels for good. From cluster version 5, 256 of the gateway's own may always be under way. `MassCancelTest.anotherStrategysBacklogStarvesNoHalt` shows it.

**Late orders.** The gateway checked each order's age and its halt as it wrote it, but put no bound on what then lay in the sockets. [The intake](../holding-back-a-burst.md) bounds that. The lab's runs were not repeated, so the test venue's own share of the lateness is unknown.
