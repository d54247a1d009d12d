# A bust of yesterday's fill took today's

**Found by** a model testing the gateway.

**Seen.** With ExecIDs that start anew each day, a bust of 100 shares took back another order's 700.

**Cause.** Fills were kept by login, symbol, side and ExecID, so the newer overwrote the older.

**Fix.** A fill is known by its venue, order and ExecID.

**Test.** `CheckedReportsTest.aBustTakesItsOwnOrdersFillThoughTheIdIsUsedAgain`.

**Cost.** Each kept fill has 8 more bytes. It waits for cluster version 4.
