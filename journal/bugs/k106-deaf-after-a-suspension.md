# A gateway that heard nobody on waking wrote old orders

**Found by** a model reading the design.

**Seen.** It was not run on real processes.

**Cause.** Its doubt ended after 100 ms, whether or not it had heard the time. With a wall clock that stood still too, it had no doubt.

**Fix.** The 100 ms start when it hears the venue or the other site. It asks a quiet venue by a TestRequest. A time from the log that leaps 10 ms past both of its clocks is a sign of a suspension too, and holds every order that can expire until a fresh pulse or echo.

**Test.** `SuspensionTest`.

**Cost.** Such orders wait a round trip when a venue's clock first pulls the gateway's ahead.

**Left.** Both clocks stand, and all of its links fail within 10 ms of the suspension. Nothing that it can read then differs from an ordinary order. A round trip before each write would only move the gap, since a suspension can fall between any proof and the write. The order bears its old SendingTime, as in [K105](k105-orders-wait-behind-the-check.md). `norDoesOneThatWasCutOffJustAsItWasSuspended` is expected to fail.
