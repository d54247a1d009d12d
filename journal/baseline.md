# The baseline

Commit **`bec976e`** ("Add the README and the fault model") is the baseline for later measurements. It is the first commit
that did the whole main job and had its manual.

| Check | Result at the baseline |
|---|---|
| `./twinlane demo` in a fresh clone, held to 2 cores | Passes in 61 s, the build included |
| `mvn -B verify` in the same clone, held to 2 cores | Passes in 6 min 11 s |
| A Nasdaq ITCH 5.0 recording of AAPL at speed 900, with North killed for 3 s | Passes: 1,274 intents, failover wait 196 ms |
| A LOBSTER recording of AAPL at speed 180, with the same fault | Passes: 1,600 intents, failover wait 210 ms. At speed 900 it passes too, but the file ends before the fault. |
| The checker on planted breaches | 69 breaches, each failing the promises that it should |
