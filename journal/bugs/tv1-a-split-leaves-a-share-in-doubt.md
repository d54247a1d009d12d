# TV1: a split left a share with no account

**Found by** two models testing the fixes. It came from the fix of TM2, before which that share went to the usual account.

**Seen.** A strategy bought 101 shares under each of two profiles of one account, and had another account too. After a split of 3 for 2, `flatten` closed 302 of 303, said NOT FLAT, and asked for `--account`.

**Cause.** A split rounded each profile's shares down by itself, and the position as a whole.

**Fix.** The books keep each profile's unrounded shares until a flatten says which profiles share an account, and then round each account once. [The model of a position](../one-start-of-day.md) has the options.

**Test.** `ManualTest.aSplitLeavesNoShareOfOneAccountInDoubt` and `AccountsOverDaysTest`.
