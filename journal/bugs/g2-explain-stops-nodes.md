# G2: `explain` stopped both log nodes

Found by a review. After 40 changes of a large strategy `explain` failed, and after 700 a viewer's request ran both log nodes out of memory.

**Cause.** `Search` collected every version that the strategy ever had, and so did the desk's `LaneReader`.

**Fix.** An answer holds the version in force, the origin of each setting, and a bounded number of nearby grants. The desk keeps of each version only its name, number, operator and jar.

**Test.** `LongHistoryTest`.

**Cost.** The desk's memory for an export still grows with the number of changes and grants, by one small record each.
