# A repeat told an old state as the present one

**Found by** a model checking a record of clients' requests.

**How it showed.** A busted order was called filled, one with a late fill unfilled, and a resumed strategy paused.

**Cause.** Those of [the busted order](bk27-busted-order-still-filled.md) and [the resumed strategy](bk25-repeated-flatten-says-paused.md).

**Fix.** Theirs. A fill after the end takes the same path as a bust.

**Test.** Theirs.

**Cost.** Nothing.
