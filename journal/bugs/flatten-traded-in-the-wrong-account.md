# `flatten` opened positions and said flat (DK1, DK2)

**Found by** a model testing the operator's tools on real processes.

**How it showed.** A strategy held 100 in HOUSE, was given the account PAIRS, and bought 30. `flatten` sold 130 in PAIRS (DK2). Another held +100 and -100, which the broker evened. After "set it to 0 and back", `flatten` bought and sold 100 (DK1).

**Cause.** The books kept a fill's profile, and a flatten read that by the settings of its own time. A setting of 0 forgot accounts only if the day had begun with another sum.

**Fix.** A replica takes an order's account from the request as it was sent, which the first answer carries, and keeps a 24-bit code of it with the order and its fills (`Rule.FILLS_KEEP_THEIR_ACCOUNT`). A flatten names the present account of each profile. Shares are closed under whichever profile reaches their account. If none does, the flatten says what is left.

A 0 for accounts that offset each other has two meanings: the broker has evened them, or a daily job states their sum. Such a 0 now puts them in doubt (`Rule.ZERO_DOUBTS_OFFSETS`). `flatten` then sends only what is right either way, and `--account` settles the rest.

**Options,** weighed by reading:

| Option | Against |
|---|---|
| Go by the account in the venue's report. | A venue may omit it, or name a default or another spelling, and no flatten would work there. It only chooses among known accounts, for a bust. |
| Have the lane's leader log its settings. | In a rolling restart, the login's holder has others. |
| Have `cluster configure` warn. | It sees no positions. |
| Forget the accounts at any 0. | A daily job would make `flatten` say flat with both positions open. |

**Cost.** Twelve words for each symbol of a replica, and a scan of each new order's request. After a daily job's 0, a flatten of offsetting accounts needs `--account`.

**Left.** A fill from before cluster version 6, or of an order whose answer came on a later connection, has no code. It counts to the account of its profile's other fills. A firm's own dialect may rewrite the account, so there a change shows only once one profile has fills in two accounts.

**Tests.** `FirmsDaysTest`, `OwnAccountsTest`, and `ManualTest.aZeroForAccountsThatOffsetEachOtherHasTheOperatorSayWhetherTheyStillDo`.
