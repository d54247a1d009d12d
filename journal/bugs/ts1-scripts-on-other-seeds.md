# TS1: scripts held only on their own seeds

Found by a review. `-DseedShift=N` now moves every script's seed. Shifts of 10 to 60 were played, some only in part.

| Failure | Cause | Cure |
|---|---|---|
| A lane was never led at home, so the script could not begin. Most failures were this. | Most likely the other site's disk was much faster, so that it rightly kept the lane. With equal disks, 72 seeds of one script began. | Scripts get equal log disks. |
| No order after the cluster mended, or a grant too many | In the two that were traced, the twin's orders arrived sooner, and the strategy came home only near the close. | Scripts get equal links from twins to the exchange. The shifts were not played again. |
| Both sites traded in a split. | A fault of the product | [SE1](se1-witness-returns-into-a-split.md) |
| `ArchiveRoomScriptsTest`, seed 21: a site that returned while the other's archive was away ended with a full disk, and was never healthy. | A fault of the product | [AR10](ar10-no-room-for-the-summary-again.md) |

**Cost.** Only shifted seeds get equal disks and twins. On their own seeds, scripts keep the unlike sites on which SE1 was found.
