# NK25: the limit on the heap held the wrong things

The tester of clients found that on a worker whose heap was 80% full, `resume` froze a sound strategy at both sites. Two leads from reading the code belong with it:
the statics of many new strategies counted in no check, and neither did a data set that replaced another.

**Cause.** The heap was checked before each new instance of any code, also for a change that was already logged. Each trial of a new strategy was judged alone, and dropped.
Only a data set's name was compared with those in force.

**Fix.** The heap is checked with the new instance on it. New strategies may fill 70%, and a worker holds their trial instances until they come, so they count together.
New code, parameters or data may fill 80% in the dry run, and a load 90%. A logged change has no limit.
A data set is new by its hash. A worker counts the sets in force or those that its prepared changes would leave, whichever are larger.

**Test.** `HeapLimitTest`, `GrowthTest`, `ChangeScriptsTest.dataSetThatIsToReplaceAnotherCountsInItsPlace`, and `WorkersMemoryTest` on real processes. Each fails with the old checks put back. In the last, all 20 strategies were then deployed on a heap too small for them.

**Rerun.** `NK25.sh` exits with 0.

**Cost.** After a dry run, its instances take heap for two minutes. A heap that was found too full is believed for one. Changes and moves are judged together since [NW9](nw9-heap-of-changes-and-moves.md).

**Trials on several lanes.** `WorkersMemoryTest` failed now and then on a busy machine, with the JVM's own "Java heap space" in place of the limit's message. A trial can measure a strategy only after loading it, and each lane
runs its own. So, by reading, several could pass the limit together and fill the heap that running strategies need. A smaller nursery for the test had only made that rarer. Once the heap is half full, trials now run one at a time (`HeapRoomTest`).
