# NC1, NC2: a full witness could not be freed

Found by the tester of the core. In both, nothing traded and no command helped.

| | How it showed | Cause | Fix |
|---|---|---|---|
| NC1 | `site-gone` was refused while any log node of the site answered, even with a hung disk. | One answer stood for the whole site, and answering stood for storing. | `Absence` judges each lane. A node counts as absent if its disk is stalled, or is full and it has fallen behind. The declaration ends when it stores the log again. |
| NC2 | A site was away, and the full witness rebooted. `vouch` was refused. | The witness had to fetch the better log first, and had no room for it. Only a leader can free it, and that needs its vote. | A member that has no room for what it fetches can be vouched for. |

**Test.** `AbsenceTest`; in `LastingFaultsTest`, `siteWhoseDiskHangsCanBeDeclaredGone` and `fullWitnessThatRebootsWhileASiteIsAwayCanBeVouchedFor`, which both
fail before the fix. On real processes with a witness of 16 MB, both stories now end with trading, and with North ready again after its return.

**Cost.** A site can be gone in some lanes only. The command says in which.

## What the lasting faults of the simulator added

A full witness said that no site was missing while one stored nothing, or was cut from the other, so nothing named `site-gone`. Such a site now counts as missing.

A full witness that rebooted in a split heard both sites, and waited for room for good. It now asks for a vouch (`fullWitnessThatRebootsInASplitAsksForAVouch`). Only the witness
can be vouched for while it is behind: a site makes its own room by trimming. [It then votes as if it had caught up](d8-vouch-while-behind.md).
