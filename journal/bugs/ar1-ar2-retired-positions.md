# AR1, AR2: a retired strategy's position was dropped unseen, or could not be corrected

A tester's leads, both reproduced on real processes with a strategy that was retired with 100 shares.

| | What happened | Cause | Fix |
|---|---|---|---|
| AR1 | The venue's file lacked the position, and `restore` said nothing | Only live strategies were compared with the venue | It prints each difference, and says when a retired strategy is left out. The venue's file still decides. |
| AR2 | Once the shares were sold by other means, `exposure` exited with 1 for good | Every change of a retired strategy was refused | `set-positions` is allowed, and nothing else |

**Test.** `RestoreTest.aRetiredStrategyKeepsItsPositions`.

**Cost.** None.
