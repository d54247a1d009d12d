# A limit in shares removed the usual limit on value

**Found by.** A model reviewing the design.

**How it showed.** Deploying with `--max-position` left no limit on the value of a position.

**Cause.** Any chosen limit on positions was taken to replace the default.

**Fix.** Both hold.

**Test.** `LimitTest.aLimitInSharesLeavesTheUsualLimitOnValue`.

**Cost.** A new deployment that is to hold over 20,000,000 in a symbol must give `--max-position-value`.
