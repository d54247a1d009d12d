# A bust after a change of lanes never reached the strategy

**Found by** a model reading the manual's caveats, and shown on real processes.

**How it showed.** The strategy kept 100 shares that the venue had busted, and its retired record held -100.

**Cause.** Reports go by the strategy's number, and nothing passed them to the successor.

**Fix.** The old lane keeps such trades in its state and does not book them. Its leader offers them to the new lane, which logs each as a numbered `LateReport`. They follow a chain of moves, and wait for a lane that is down. The other option was for the new lane to take its predecessor's reports from the stream. But the lanes read that stream at different places, so a report around the arrival would be lost. The mover also fetches the luggage again if a report was logged just ahead of the departure.

**Test.** `LateReportRelayTest` and `ContractsTest`.

**Cost.** Two entries and a service between log nodes, from cluster version 4. The bust arrives up to 0.3 s later.
