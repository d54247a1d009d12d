# Z22: a sick leader made its successor wait

Found by an outside check on real processes. In a split the chosen site's log disk stalled, the other site waited 477 ms for its leases, and intents expired. A site that can send but not hear did the same.

**Cause.** A leader whose commits stall, and who does not hear a worker's twin, took the other site for lost. It gave the longest lease at once, to ride out a far witness. The lease was never
confirmed, since nothing committed. But its limit reached the witness, and the successor had to wait it out.

| Option | Result |
|---|---|
| Drop only the jump to the longest lease | Not built. The limit would still grow with the stall, to about 450 ms by the time that the witness moves its choice. |
| Never lengthen before a slow commit has ended | Not built. With the other site really gone and a disk that syncs in 300 ms, the first valid lease would come after 600 ms. |
| Let the successor ignore a limit that was not committed | Unsafe. It cannot know what the old leader saw as committed. |
| **Lengthen for a stall under way only if the other site is heard, or the witness has lost it too** | Chosen. In between, the lease follows the last commit and the witness's last round trip, which covers a site's death with a far witness. |

The longest wait of an order in `SickLeaderTest`, in ms, with a limit of 500. Seven of the nine cases let 13 to 62 intents expire before.

| Witness's round trip | 2 ms | 20 ms | 50 ms |
|---|---|---|---|
| A split, and then the chosen site's disk stalls | 276 | 365 | 14 intents expire |
| The leader hears no other member | 97 | 140 | 294 |
| Its whole site hears nothing | 74 | 130 | 364 |

**A healed split.** The same story failed at a timeout of 200 ms for two other reasons. A chosen leader reported its time to commit as if the other site and the witness could commit without it,
though the witness shuns that site, so its stalled disk did not show. And the choice then still waited five timeouts for the link to prove itself. Both are mended.

**Open (FAR).** The one case that still fails owes at most 55 ms to a lease. The witness keeps its choice for 240 ms, so that one lost packet does not move the trading. The election, the term's first commit,
the grant and the way to the workers then take five round trips to the witness. A timeout of 200 ms fails likewise, since the witness waits for three and the next leader for one. The case is kept, and marked as expected to fail.

**Cost.** Real runs of `site-loss.toml` waited longer after this release's fixes than before, and this rule was suspected. In the simulator, on the reference links, the longest wait after a site's death was
63 to 78 ms with it and 65 to 77 ms without, over 14 seeds. So it is not the cause there.
