# NZ3: an ordinary power faulted a strategy

Found in a backtest by the tester of NW4's fix. One call of `pow(86_400, MathContext.DECIMAL64)` faulted with "too many steps". Release 0.2.0 runs it.

**Cause.** The budget charged it as making a number of 86,400 digits.

**Fix.** With a limit of precision, it is charged as 64 products of that precision. With none, as an exact power.

**Test.** `BudgetsTest` has the call among ordinary work, and the unlimited form among the runaways.

**Cost.** None.
