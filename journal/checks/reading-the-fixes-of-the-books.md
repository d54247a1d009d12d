# Leads in the books and the operator's commands, at 36052c326

**Everything here is UNRUN.** It comes from reading alone. Nothing was built, and there are no scripts.
`engine/` is `runtime/engine/src/main/java/dev/twinlane/engine/`, and `admin/` is `ops/admin/src/main/java/dev/twinlane/admin/`.

## Leads

### BB1 (unrun): after a stated 0, `flatten` leaves a position open although the strategy has only one account

New with DK1's fix, after `cluster finalize`. Very sure: traced line by line.

**Cause.** `engine/orders/Accounts.java:202` casts doubt if the fills of any account add up to other than 0. It does not ask for a second account. So one account's fills that offset shares from `adjust`, `set-positions` or a restore are put in doubt. Line 258 then calls the symbol in doubt even with no other account, and lines 402 and 403 hold that many shares back on either side. The caller is `engine/Ledger.java:412`.

**Steps.** One account and no profiles.
1. Day 1: `set-positions s AAA=100@50`. The strategy sells the 100, and is flat.
2. After the close, a daily job rightly gives `set-positions s AAA=0@50`.
3. Day 2: the strategy buys 50, or sells 50.
4. `flatten s`.

**Expected of trunk.** It sends no order, and says NOT FLAT with "no fill says in which account some shares lie". With 300 held, it sells 200 and leaves 100. With nothing held, it still says NOT FLAT. The doubt outlasts later days. In 0.6.0 it closes all, since doubt needed a second account.

**Control.** Leave out step 2.

**Way out.** At a FIX venue, flatten again with `--account NAME`, or `--account usual`. At the simulated exchange there seems to be no account to name (`admin/fleet/StatedAccounts.java:68`). There, set a start of day other than 0 and then 0. No wrong order is sent, and the command does not claim to be flat.

**Fix to try.** Cast doubt only if the day began with shares in at least two accounts, or under two keys whose accounts are unknown. It changes replay under `Rule.ZERO_DOUBTS_OFFSETS`, so it is cheapest before version 6 is released.

### BB2 (unrun): DK2 remains for shares that no fill explains

Not new, but the changelog says that "`flatten` opens no position after a change of account". Very sure.

**Cause.** `engine/orders/Accounts.java:254-258` sees a former account only through its fills. `next`, from line 394, gives unexplained shares to the present usual account.

**Steps.** One account, HOUSE, at version 6.
1. `set-positions s AAA=100@50`, or `adjust`, or a `restore`. The broker holds 100 in HOUSE, and AAA has no fills.
2. `cluster configure` gives the strategy the account PAIRS, with a rolling restart.
3. `flatten s`.

**Expected of trunk.** It sells 100 in PAIRS and exits with 0. The broker holds +100 and -100. `docs/manual.md:53` says that it closes only what is sure if shares may lie in a former account. The README's DK2 names only own dialects, and the changelog's step 4 only shares from before the finalize.

**Control.** Get the 100 by a fill.

**Cheap answer.** Widen the known issue, and advise a flatten before every change of account.

### BB3 (unrun): `retire` refuses a flat strategy with one account at each venue

New, and it needs no fault. Fairly sure.

**Cause.** `admin/client/OwnAccounts.java:31` used to pass any strategy with one account. Now it passes only if all parts have one code. It counts the code "unknown" of old fills, and the parts of other venues. Each symbol whose fills offset an adjustment is then listed (`admin/client/Retirement.java:90`).

**Steps.** Before the finalize, buy 100 AAA and `adjust` by -100 at a price. After it, do so in BBB. Or do both after it, at two venues whose accounts have different names. `flatten` says flat. `retire` says that it holds "AAA in accounts that may offset each other". `flatten --account` changes nothing, since the replica has no doubt. Setting a start of day other than 0, and then 0, should clear it at night.

**Control.** Only one of the two symbols.

### BB4 (unrun): a venue whose clock lags blocks corrections

New with RK3's fix, after the finalize. Moderately sure. I did not trace how far the gateway's clock follows a single venue.

**Cause.** `admin/fleet/UnreadFills.java:89` compares the login's `readUpToNs`, which is the venue's SendingTime, with the gateway's time.

**Steps.** Use two venues, and put the second's clock 6 s behind. Let an order fill there. `adjust` with no price and `set-positions` should always be refused with "is behind the venue", for as long as the market is open. With a lag of 2 to 5 s they are refused whenever any report, of any venue, comes during the wait. A request that the venue never answers should block them likewise until it is settled (`Hearing.java:48`). It errs on the safe side.

### BB5 (unrun): `hasSymbol(null)` now throws, under every version of the rules

New with CR1's fix. Fairly sure of the throw, which rests on my memory of Agrona's map. Few strategies will meet it.

**Cause.** `engine/SubscribedSymbols.java:69` and `:74` now ask an `Object2IntHashMap`, which hashes its key with no check for null. The former `HashMap` answered false.

**Steps.** On 0.6.0, deploy a strategy that calls `hasSymbol(parameters().text("hedge", null))` with no such parameter. Upgrade one worker. Its replica should fault where its twin does not, and the old log should replay differently.

### BB6 (unrun): a split that is booked after an auction's fill still scales that fill in two places

Sure of the code, and rare. It needs a split that reaches the strategy only after the auction has matched.

**Cause.** `engine/OwedSplit.java:39` spares the fill in the positions. `engine/orders/Splitter.java:140` still scales missed reports, and line 148 the legs of linked groups.

**Steps.** A strategy is faulted while its auction order fills 50 new shares before the open. Then a 2:1 split is booked, and it is resumed. It should hear a fill of 100 at half the price, while the books rightly gain 50.

### BB7 (unrun): the other desk keeps a try that was only slow

Minor, and fairly sure. `ops/desk/src/main/resources/dev/twinlane/desk/web/wishes.js:108` stores a first try before it is sent, so a link can carry it. Line 111 does not mark it settled when its answer comes. Open the other desk in a new tab while an order's first try waits, and let that succeed. No later link clears the other desk's warning, and its next order of that strategy takes the spent key. Nothing trades twice.

## Where reading found nothing

- **Old snapshots and logs.** The new words lie behind the old tail, and a shorter snapshot is grown with zeros. The four new rules wait for version 6. The luggage of a change of lanes follows its own rules. With no account codes, the rewritten `Accounts` and `ProfileShares` give what the old ones gave. BB5 is the only difference found. I did not read the gateway's replay.
- **DK4, DK5 and DK9** on the usual path, and with a late bust of that morning's auction or of another lane's order.
- **KN11,** with accounts that offset each other and with reverse splits.
- **RK2, DK3, WB21** and the handing on of the index in **CR1.**

## The checks that changed after 8f356aef2

| Commit and check | Verdict |
|---|---|
| 1a14a6b4a, `LogonTest.aSiteThatStartsLongAfterTheLastLogonWaitsForNoGap` | **Removed because it failed.** It was added after 8f356aef2, so no released check is lost. The README lists the bug as BG9. It could have been kept as an expected failure. |
| 4b0f1be53, `TickRecorderTest.aTradeThatMayBeARepeat...` | **Weaker.** The step in which the same old trade comes again 1.2 s later, and is left out, is gone. The product now passes that trade on, with no new gap. The bug's file states the rule of 1 s. The changelog still says "Ticks come once, or strategies hear a gap". |
| 4b0f1be53, `TickRecorderTest.aHandlerThatTakesOver...` | Still exact, but it expects two lagging trades to be left out, where it was one. That follows the new rule. |
| 61902d298, `TickRecorderTest.aQuoteThatComesUnderATimeBeforeASplitIsEmpty` | **A little weaker.** `containsExactly` became `endsWith`, and it now covers only a firm's feed. It still refuses the stale size. That commit adds no test that FIX quotes are kept. |
| 61902d298, `SessionsTest` | As strict. It adds an expected failure, MD6. |
| e2635a523, `SeededFaultsTest` | Stricter. It compares the members all through, and must still compare once after the restart. The wait for that grew from 1 s to 20 s of simulated time. |
| 36052c326, `ShareCountTest` | As strict, for the lower limit. |
| 23de02a86, `OwnFeedTest` and `SeveralFeedsTest` | No assertion changed. One has a longer silence, and the other one more change of site. |
| 2d157b9fd and 040cbb9eb, `CalendarTest` | As strict. They share setups, and add tests and an expected failure, TC6. |
| b061585bb, `LocalCluster` and `tools/check` | No assertion is weakened. A wait gets a bound, a job's limit goes from 3,600 to 4,800 s, two heap limits grow by 1 GB, and lint gets a heap limit. |
| The other commits | By their counts of lines they only add tests or format them. I did not read most of those tests. |

Two checks were loosened earlier, in be75c8964. `AccountsOverDaysTest` now accepts `ACCOUNT_UNKNOWN` after any stated 0, and then names the accounts itself. That test always has two accounts, so it cannot show BB1. `ReplayTest.smallLimitsTakeLittleMemory` went from 24,750 to 26,100 bytes.
