# LD1: after the close, books that lacked their last reports passed for whole

The tester of the clients saw it in the code, and the tester of its first fix showed on real processes that this missed stopped workers (NB1). If only the link for reports is cut, the close still arrives with the feed. From then on `positions`,
`orders` and the exports lacked the last fills, and exited with 0.

**Cause.** A lane that does not hear the exchange was doubted only while its market was open, so that an exchange may be off at night.

**Fix.** It is also doubted while any of its replicas has an open order, or none answers. The exchange ends every order at the close, so none is open once all reports
are in.

**Test.** `HealthTest.aLaneThatHeardTheCloseAndNotTheLastReportsIsDoubted`.

**Cost.** A field in wire version 3.
