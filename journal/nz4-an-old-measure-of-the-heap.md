# NZ4: a move to an empty worker was refused (open)

Found by the tester of NW9's fix, on a real cluster. A move back to a worker that had just been emptied was refused: "fields take 479 of the worker's 750 MB".

**Likely cause.** `HeapRoom` believes its last measure for 60 s, to spare strategies a collection. It does so also if that measure passed a higher limit, and the heap has emptied since.

**Not tried.** Believe only a measure that was itself refused, and forget it when a replica leaves. There is no test yet.
