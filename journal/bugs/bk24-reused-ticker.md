# A reused ticker meant its first holder again

**Found by** a model testing the books.

**How it showed.** Two symbols had ACME in turn. Once the second was renamed, `apply` moved a restriction to the first.

**Cause.** A former name went to the lowest symbol number.

**Fix.** A symbol that gives up a name which another has had notes the revision, and the latest wins, in commands and in strategies. The symbol's own revision would not do, since any later change raises it.

**Test.** `LaneChangeTest`.

**Cost.** A field, from cluster version 4. Earlier renames stay as they were.
