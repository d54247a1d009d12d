# Explain called a cancelled order filled

**Found by** a model testing the connectors.

**How it showed.** An order of 100 was cancelled, and a fill of 30 came afterwards. Its state was `filled`.

**Cause.** The last report decided.

**Fix.** A fill after the end changes the state only if it completes the order.

**Test.** `AuditTest.aPartThatFillsAfterTheEndLeavesAnOrderCancelled`.

**Cost.** Nothing.
