# The state of the bugs of 0.6.0

Each fixed bug has its file in [`bugs`](bugs/README.md). This page says what is left, and what was not shown.

## Fixed

| Area | IDs |
|---|---|
| Drop copies | FX1, FX3, FX4, FX5, FX12, FX13, FX19 (RK4, LM3), TC3, TC4 |
| Ends of orders, and logins | FX2, FX6 to FX10, FX14, FX15, FX16, FX18, RK1, RK5, RK6, RK7, TC2, TC5 |
| Market data | MD1 to MD5, MD7, MD9 to MD14, T11, KN7, KN13, CK3 |
| Books | DK1, DK4, DK5, DK8, DK9, CR1 to CR3, OP2, OP4, OP5 |
| Commands | DK3, DK7 (RK2), RK3, KN2, KN17, WB20, WB21, T12, OP1 |
| Clocks | CK1, CK2 |

The testers of these fixes found BF1 to BF8 and BG1 to BG9, many of which the fixes had brought. All but BF7 and BG9 have a fix, and BF8's is partial.

The new tests of drop copies, of the ends of orders and of the commands were never seen to fail without their fixes. Most of the finders' scripts for them do fail on 0.6.0, and pass now.

## Take these first

They are losses or wrong answers, or came with a fix.

| ID | What is left | Where to start |
|---|---|---|
| BB1 | After a stated 0, `flatten` leaves shares open with only one account. DK1's fix brought it. | [The leads](checks/reading-the-fixes-of-the-books.md), all unrun |
| BB2, DK2 | After a change of account, shares that no fill explains close in the new one. So do all under a firm's own dialect. | The same |
| BB5 | `hasSymbol(null)` probably throws now, so an old log could replay differently. | The same, with BB3, BB4 and BB6 |
| DK6 | It still shows in half of the runs. | [Its file](bugs/an-adjustment-between-export-and-stream.md) |
| TC6, KN4, MD6, BF8 | A bust after the Logout, a live order called unknown twice, a line that creeps late, and a trade repeated after 1 s | Their files, and the marked tests of the first three |
| Drop copies | Drifting ExecIDs with busts are the weakest spot. Only 15 seeds draw them, and they found three faults. | `SeededFaultsTest` |
| T1 | 400,000 shares trade, and more are refused. 720,000 still overload the workers. | [Its file](bugs/a-million-shares.md) |
| CK4, T25, T24, BF7, BG9 | Stops and waits | The README |

The README lists the other rests, and says which have no marked test.

## Not reached

FX11, FX17, RK8, TJ7, NX10, TC7, WB22, WB23, LM1, LM2, LM4, and the other rows of KN1 to KN25. Nor the new ranges of seeds for the gateway and the feeds, new mutants, or the checks that were loosened before 0.6.0.
The audit still lets a reader of the stream lack 12 s, which can go back to 2 s now that KN17 is fixed. With drop copies and surprises, its check of listings fails one storm in three, though the books are right.

## Written, and not merged

The patches in [`unmerged`](unmerged) are against the code of their time.

| Patch | State |
|---|---|
| `slow-log.patch` | A log that is slow or stands still no longer counts against a login, which is a suspect for KN1. Its unit tests pass. It changes takeover times, and no seed has run with it. |
| `dashboard.patch` | WB22, and the search by a former ticker. It was never compiled. |
