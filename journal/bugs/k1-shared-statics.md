# K1: one strategy traded with another's size

Found by a review. A strategy with `size=1` sent orders of 500, the size of another strategy of its class. Its twin agreed, and
the check passed it.

**Cause.** The check lets `declare` and constructors write fields, also of an object that a static field holds, and a worker loaded a class once for
all its strategies.

**Fix.** `SharedStatics` finds whether such a write is possible. If so, `StrategyCode` gives each instance a class loader of its own. Refusing the
class would have stopped running strategies at the upgrade.

**Test.** `HiddenStateTest.aStrategyNeverSeesAnothersSettings`. The first case, `k1-shared-settings.sh`, now passes.

**Cost.** Such classes are compiled once for each strategy; this was not measured. A log in which strategies did share a value replays with each one's
own, since the old result depended on the order of loading.
