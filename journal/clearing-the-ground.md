# Clearing the ground for cluster version 5

Eight developers were about to edit two packages of about fifty classes each, and every gateway change would have carried branches for release 0.4.0.

**The split.** `node/lane` became `sequence`, `grant`, `retention` and `halt`, and `gateway/state` became `login`, `order`, `report` and `fill`. A throwaway program on javac's tree API found the 527 members that another package would use, and made them public.
That is the price: Java has no access between a package and its parts, so these packages now hide less. The simulator's traces of seed 7, and of seed 3 at a FIX venue, were the same byte for byte before and after.

**Versions.** The build runs 4 and 5. A leader raises an older log to 4 before it logs anything else, so every check that only refused a command or withheld a message below version 4 was dead, and is gone. Checks in replay stay, because old logs must keep their hashes.

**A wrong guess.** The first rule given for new fields was one above the record's own highest `@Since`. A format's version belongs to the outermost record, though, so a nested record could have claimed a version that 0.5.0 had already written without the field. Every new field of this release is `@Since(8)`, above all that were released.

**Fixtures.** A cluster with old fills on disk needs over 20,000 fills, which would have made a zip of an estimated 15 MB or more. So the FIX cluster has forgotten orders on disk, in the same format, and a simulated gateway of `cfd86d8e` wrote the file of fills.
