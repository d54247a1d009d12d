# A deployment in a split passed trading to the other site

**Found** by simulator seed 1299. North was chosen in a split, and a strategy was deployed. Its replica took 2 s to load, probably since it first asks its twin for a snapshot.
Meanwhile North told the witness that it could not emit for every strategy. South, which had not heard of the deployment, said that it could. So the witness chose South.

**Fix.** While the other site is out of touch, a strategy that has never had an emitter counts against no site whose worker is alive. Only the simulator's seeds guard this.

Seed 993 failed in the same run, and there the check was wrong. A limit fell just after a change had zeroed a strategy's share, so the allotter's cut looked like a raise, and the check counted the old share against the new limit.
It now counts that strategy with what it is given, and the others as before.
