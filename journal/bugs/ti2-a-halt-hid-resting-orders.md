# TI2: a halt said that the exchange was asked, though orders rested

**Found by** a model testing the core. With both workers of one strategy down, `halt --all --cancel-orders` exited with 0 at the simulated exchange.

**Cause.** Any worker's request counted for all strategies, and the exit code ignored even that.

**Fix.** `AskedCancels` wants a request from some twin of each strategy that is not retired. A worker that has not asked may host nothing, so the lane is then asked who runs where. The rest are listed as `STILL RESTING`, and the exit code is 1.

**Cost.** The answer, but not the halt, waits up to a second for that list and another for slow workers.

**Test.** `AskedCancelsTest`.
