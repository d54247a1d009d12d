# NK4: two routes answered 200 and did nothing

Found by the tester of the clients. `/api/set-positions` with an empty list zeroed nothing, and `/api/rollback` without its flag went nowhere.

**Cause.** Six routes shared one body, and only the body said what to do.

**Fix.** The route decides. An empty list zeroes all positions, and a body that lacks its route's part, or has another's, is refused.

**Test.** `EditTest`.

**Undone.** With the body deciding again, both cases of `EditTest` fail.

**Cost.** A program that sent `jar` or `positions` to `/api/set` must use `/api/upgrade` or `/api/set-positions`.
