# Leads of the core

Testers left these suspicions. A verdict "by reading" has had no run.

| Lead | Verdict |
|---|---|
| A late mass cancel for a suspension or for pulled quotes takes later orders. | Mended already, by reading. `UnattendedOrders` dates both ([TI1](../bugs/ti1-ti4-a-mass-cancel-was-dated-too-late.md)). |
| Under an age limit below 0.5 s, quotes are not pulled though orders expire. | True, and fixed later: [TIGHT](../bugs/tight-quotes-outlast-a-tight-age-limit.md). |
| After a `rebuild`, the old tally of denials is logged with the new replica's count. | True, and [fixed](../bugs/a-rebuild-renumbered-denials.md). |
| A lane that stops leading leaves old claims in `TradingSide`. | False while the lane serves, by reading. A follower counts its claims anew too. |
| After a long outage, a hedge is denied for lack of a price. | By reading, one that closes a position passes. One that opens a position in a symbol with no fresh price is denied. |
| Under `site-gone`, that site may emit while only the other's hashes count. | Possible by reading, while its guests emit and the other site's twin logs each hash first. Not reproduced. |
| Faulted strategies and runaways count in the choice of the side that trades. | True, by reading. A lane's state does not know of them ([TI6](../bugs/ti6-a-retired-strategy-chose-the-side.md)). |

Not examined: an archive that is mounted late or rolled back; damage to a trail that no scrub has met; `adopt` at a resting leader; a halt with every disk full; and the alerts for a short disk or for no free inodes.
