# SE8: one halt stood under two IDs

Found by running the tests on 2 cores. In `DashboardRestraintsTest`, two halts were given and the dialog that lifts them listed three.

**Cause.** A desk that hears "logged" from a follower, and nothing from the lane's leader within 200 ms, gives the halt again under a new ID, since
[its key may have been used and lifted](bugs-desk.md#the-key-that-was-used-before). It did so for new halts too. The command sends a copy to each desk and may send one itself, so
several could each draw an ID. A halt in the same words replaces the one before it, and the lanes can log them in different orders.
One `halt --all` then has an ID in each lane, and lifting either frees only that lane. A copy that is renewed late can also halt again after a lifting.
This is read from the code: the failing run's log was not kept.

**Fix.** A halt that is known to be new keeps its ID. That is one without a key, or with `newKey`, which the commands send.

**Test.** `HaltIdTest`, against scripted followers. Two of its three cases fail without the fix.

**Cost.** The API has one more field. A program that sends one key to both desks without `newKey` can still get two IDs, which `status` lists.

[A later design](../naming-what-was-seen.md) closes what this left.
