# TV1: a split leaves a share with no account (open)

**Found by** two models testing the fixes. It came from the fix of TM2, before which that share went to the usual account.

**Seen.** A strategy bought 101 shares under each of two profiles of one account, and had another account too. After a split of 3 for 2, `flatten` closed 302 of 303, said NOT FLAT, and asked for `--account`.

**Cause.** A split rounds each profile's shares down by itself, and the position as a whole.

**Not fixed.** Giving the remainder to one profile was weighed, and not built. Which profiles share an account is known only at a flatten. In two accounts the broker holds 151 in each, so that would sell a share which neither has. The books would have to keep the remainder apart until the flatten. Meanwhile the answer is true, and `--account` closes the share.

**Test.** `ManualTest.aSplitLeavesNoShareOfOneAccountInDoubt` is expected to fail.
