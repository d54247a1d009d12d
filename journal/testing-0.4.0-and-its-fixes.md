# Testing release 0.4.0, and its fixes

Models that wrote none of the code tested unchanged nodes, as separate processes, against mock venues. Each had three or four shared cores and a failure timeout of 500 ms, so nothing here judges times.
A find counts if it repeats and passes without its trigger. Each has [a file](bugs/README.md).

## The release, at `98c6137b`

| Part | Finds | What held |
|---|---|---|
| The core | TA1 to TA5 | Orders, positions and exports matched the venue's through two storms, and with full, frozen and failing disks. 2,578 signals were each heard once. Twins that really differed were suspended and mended. |
| Clients and connectors | TB1 to TB10 | 24,518 intents across two venues, under 77 faults: none lost, repeated or reordered |
| The operator's tools | TD1 to TD12 | 12,241 orders beside 570 actions and ten faults, judged by the strategies' own counts. Renewed certificates and HTTPS. |

The core's tester also went through the list of promises. "Held" means only in its own runs, and clears no known bug.

| Verdict | Promises |
|---|---|
| Held | B1, B3, B4, B6, B7, P1, P2, P3, P4, P6, F1, F2, O1, O12, I3, S1, S3, S5, S8, S10, S11, D1, D2, D3, D6, D7, D9, H1, H8, T8, R5 |
| Broken | B5, B9, B11, P8, P9, F3, O2, O4, O6, G4, S2, S4, S7, H2, H7, C2, C10, M1, M2, T5, T7, A5, X32 |
| Not checked | The other 307 |

