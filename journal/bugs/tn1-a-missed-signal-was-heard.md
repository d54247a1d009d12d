# A signal that was called missed was heard (TN1)

**Found by** a model testing the core.

**Seen.** The twins' JVMs differed, and one alone threw on a signal. The publisher got a 409. After a restart and a `rebuild` the signal was heard. It was also sent again, as the manual says, so the venue held 200 shares for an order of 100.

**Cause.** The desk took the first replica's word. The refusal of a manual order took the same way.

**Fix.** `ReplicaClient` returns a "no" only if the twin gives the same, or its site is declared gone. That covers missed signals, and the manual refusals that the strategy's code can bear on: a limit, a missing symbol and a flatten.
Waiting at the worker for an agreed hash was weighed. It would add a checkpoint's wait to every refusal, and several in a large lane, whose strategies are compared in turns.

**Test.** `UnconfirmedRefusalTest.oneReplicasNoIsNotFinalUnlessItsTwinIsGone`.

**Cost.** While a twin is down, such a request gets 503 after 3 s, with what the other replica saw, in place of 409 or 400. A "no" takes three more round trips.
A "yes" is still one replica's word. If a rebuild then takes the side of the twin that threw, the strategy is faulted, and the manual already says to publish again after a fault.

## A confirmed signal was called missed after an adoption

If an operator adopted the twin that threw, a repeat of a batch that had got 200 got 409, which asks for a new sequence. The other twin's orders stayed in the books, so the signal could trade twice.

Waiting for both twins before each 200 would stop all signals while one is down. Instead, from version 5, the lane remembers how many signals a strategy had when its replicas were last in doubt. A repeat of one of those that the replicas lack gets 410, and is told to check the orders. A signal that both twins truly missed before a rebuild gets that too. The number does not go along to another lane.

**Test.** `UnconfirmedRefusalTest.aSignalThatOneTwinHeardIsNotCalledMissedOnceTheOtherIsAdopted`.
