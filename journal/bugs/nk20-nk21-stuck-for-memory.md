# NK20, NK21: a replica waited for memory that its own worker could have freed

Found by the tester of clients. A replica that replayed two changes of a data set never got room for the third set. A rebuild that replayed a growth of the state stayed suspended.

**Cause.** A slot that was not replaying counted as needing every data set. Only a failed load gave up the former replica, and not a failed change.

**Fix.** Every lack of memory, in a load, a change or a data set's arrival, now frees the slot's former replica and the lane's data sets that nothing reads or has prepared.
A stopped replica keeps only the sets that it names.

**Test.** `WrongStateTest.rebuildThatLacksMemoryForAChangeGivesUpTheFormerReplica` and `FetchingTest.dataSetThatNobodyReadsGivesWayAtOnce`. The second covers the freeing, and only the rerun covers what calls for it. The first fails without its step.

**Rerun.** `NK20.sh` and `NK21.sh` exit with 0.

**Cost.** A set that was freed is fetched again if a `rollback` needs it. An unused set in another lane of the worker still stays for two minutes.
