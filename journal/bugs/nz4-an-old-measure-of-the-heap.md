# NZ4: a move to an empty worker was refused

Found by the tester of NW9's fix, on a real cluster. A move back to a worker that had just been emptied was refused: "fields take 479 of the worker's 750 MB".

**Cause.** `HeapRoom` believed its last measure for 60 s, to spare strategies a collection. It did so also if that measure had passed a higher limit, or had included code that was then refused.

**Fix.** Only a refusal is believed, and only for the same limit. It stands while further trials follow within half a second, as the steps of one command do, and for a minute for a worker's own retries of a load.

**Test.** `HeapRoomTest`.

**Cost.** Each command that is refused for heap costs a collection.
