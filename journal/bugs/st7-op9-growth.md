# ST7, OP9: a change that did not fit was logged

Found by a review. `set --state-mb` passed where `deploy` was refused. Strategies then stood still at both sites, and no command took the change back.

**Cause.** Only new strategies were checked for room, and data sets counted nowhere.

**Fix.** All that a command grows must fit the workers' room together, less the data sets that they hold. Both workers also set the growth aside when the change is prepared, which covers
two commands at once. A further data set is counted once the workers have loaded it, before anything is logged. A worker allocates no more than its machine has.

**Test.** `PlannerTest.strategiesThatGrowMustFitTogether` and `ReservationsTest`, which fail with the sum or the reservation taken out. `GrowthTest` covers data sets, and `LaggingBooksTest` has the refusal on real processes.

**Rerun.** `growth-beyond-memory.sh` and `state-beyond-room.sh` exit with 0. On real processes, an `attach` of 100 MB with about 40 MB of room left passed before, and is now refused.

**Cost.** A reservation lasts for up to a minute after a dry run or a refused command, and can refuse another change meanwhile. A refused data set takes its room for two minutes. A field in wire version 3.
