# TU1: a bust put a position's account in doubt

**Found by** a model testing the fix of [TM2](tm2-unexplained-shares-have-no-account.md), before any release.

**Seen.** At a venue with a second account, a filled order of the usual account was busted. `flatten` then asked where the shares lay.

**Cause.** A report of an ended order with no profile counted for no account, since a gateway may have forgotten the profile. That was harmless while such shares fell to the usual account.

**Fix.** Only an order that the gateway has guessed counts for none. It is known by having no age limit.

**Test.** `ManualTest.aBustAfterAnOrdersEndLeavesItsAccountInDoubtOnlyIfTheOrderIsGuessed`.

**Cost.** None.
