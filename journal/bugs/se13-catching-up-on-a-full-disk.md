# SE13: a log node on a full disk never caught up

Found by seed 816247, at `e130e625`. North's log node lost power while its small data disk was full. It came back, stored nothing more, and stayed recovering after every fault had ended. The witness then filled, and trading stopped.

**Not tried.** The cause was not traced, and there is no test.

Of seeds 800001 to 824000, played on several commits, only this one and [SE12](se12-a-split-with-a-long-timeout.md)'s failed.

What this file leaves open was mended by [two copies before deleting](../two-copies-before-deleting.md).
