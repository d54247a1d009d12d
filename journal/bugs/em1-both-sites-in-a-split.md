# EM1, TS4: both sites traded in a split

**How it showed.** If a site's link to the witness stalled for over half the failure timeout, again and again, the witness never chose, and both sites
traded for as long as the split lasted. The simulator missed it: its check restarted at every fault, and took a one-way cut for no split. Found by a review.

**Cause.** `TieBreak` wanted both sites heard at every poll of its patience. Three more windows had no choice: the patience itself when a site or the witness
came back into an old split, the write of the choice, and the time after a chosen site had failed.

**Fix.** `Rift` times each lane's split from when the sites last heard each other, and needs only that each has been heard since. In an old split the witness favours one site at once,
with no alarm, and stops as soon as the two find each other. A choice takes effect before it is saved. While the split lasts it passes to the other site, never to nobody.
`SplitCheck` times a split from its start and counts one-way cuts.

**Test.** `SplitScriptsTest`, which includes the review's case. Before the fix 7 of its 14 cases failed, and now none does. Seeds 1 to 400 hold; 18 of them have orders in a lasting split.

**Cost.** A site that returns is not helped by the witness until it hears the other. No format changed.

**Not taken.** Choosing whenever a site is missing. With several log nodes a site, that choice could outlive its cause and shut out lanes that only the other site can lead.
