# Bugs in memory and snapshots

Both were found by reading, and each now has a test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The last trusted snapshot could be overwritten after a strategy was untracked and tracked again. | A snapshot abandoned during its last job was already sealed, but the agent still believed in the old pair of positions. | After any abandoned snapshot, the agent asks the background thread what the slots hold. | `untrackingAtAnyMomentKeepsTheLastTrustedSnapshot` |
| A strategy's stack overflow could leave a wrong hash after the rollback. | A write stored the word and then called the hash function, which could overflow. | The store is the last call of a write. | `rollBackIsExactAfterAStackOverflow` |
