# NC20: `handover` promised more than it does

Found by the tester of the core. It answered that no strategy emits from the site until the handover is undone. But the site emits as soon as a twin
is down or lags.

**Cause.** That is on purpose: a handed-over replica beats none. The answer and the manual did not say so.

**Fix.** Both now say it.

**Test.** `DashboardTest` reads the answer.

**Cost.** None.
