# A group's limit was split twice

**Found by** a model testing the operator's tools.

**Seen.** After a 4:1 split, a limit of 4,000 shares became 16,000. That took a restore in the night of the split (TK1), or a split under 0.4.0 and `cluster finalize` in that night (TK2).

**Cause.** A lane converted the limits whenever it first heard of a split.

**Fix.** The split itself says whether it reaches groups. One from a backup or from an earlier cluster version does not.

**Test.** `GroupSplitsTest` and `RestoredIdentityTest`.

**Cost.** A new field of a split, from cluster version 4.
