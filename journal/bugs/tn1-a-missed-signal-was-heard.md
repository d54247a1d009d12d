# A signal that was called missed was heard (TN1, open)

**Found by** a model testing the core.

**Seen.** The twins' JVMs differed, and one alone threw on a signal. The publisher got a 409. After a restart and a `rebuild` the signal was heard. It was also sent again, as the manual says, so the venue held 200 shares for an order of 100.

**Cause,** by reading. `ReplicaQuestions` answers from one replica before the hashes have agreed. The result of a manual order takes the same way.

**Fix.** None has been tried. An answer could wait for an agreed checkpoint, or for the twin's answer while that is in reach.

**Test.** None yet. `SuspendedStrategyTest` shows how to make twins differ.
