# A replica that failed to load was never tried again

**Fault.** A worker that lacked memory for a moment raised an alarm and left the replica "loading" until it restarted. A change that could not get its copy
was dropped the same way. `rebuild`, the obvious remedy, then suspended the healthy twin until both agreed, which was never.

**Why the tests missed it.** Giving up was written as containment, so that one strategy would not stop its neighbours. Allocation never
failed in the simulator, so nothing asked what comes after.

**Fix.** Loads and changes are tried again after 0.25 s, doubling to 8 s, since an attempt may read gigabytes first. `rebuild` asks both workers for the
replica, and refuses with the worker's reason unless the strategy is suspended already or a site is declared gone. The simulator can now starve a site.

**The same kind elsewhere.** Allocating the memory for a snapshot, from this disk or from the twin, was not guarded at all, and stopped the whole worker. It now
counts as a miss, which the loader repeats. That path was found by reading, and no test makes it fail.

**Why the client refuses, and not the log.** The leader knows only that a replica is not ready, and the worker knows why. A load that fails just after
the check is harmless now, since it is repeated.

# `replay` failed once the first segment had expired

It always read from position 1, and took the failure for "never deployed". No test's log outlived its archive's retention. It now reads from the start of the last
unbroken stretch of files. If the deployment is not in that, it takes the oldest sound snapshot that the log continues, and finds it by the name
in each snapshot's first bytes, so that it loads only one in full.
