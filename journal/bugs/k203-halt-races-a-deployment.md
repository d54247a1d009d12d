# A halt that was logged just before its strategy's deployment stopped nothing

**Found by** a model reading the README's limits.

**How it showed.** With a node silent or a lane leaderless, the halt was latched on trust. It exited with 1, and the strategy traded.

**Cause.** The log took the halt before it had the name.

**Fix.** A lane remembers such halts. A deployment says where in the log its operator began, and the leader repeats behind it those of its name that came since. So a misspelt name does not lie in wait for a later deployment.

**Test.** `ApplyOrderTest`.

**Cost.** None. A halt that ends before any node has the name, and that no node has latched, still halts nothing, and says that no strategy has that name.
