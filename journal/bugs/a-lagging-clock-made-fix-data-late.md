# A lagging clock made FIX market data look late for 10 s

**Found by** the audit's `takeover-freeze-south` in CI, on crowded cores.

**Seen.** From 1.2 s after the open, before the fault, each data login was given up 0.4 s after its Logon as "fallen behind". That happened at both sites, with the venue nearly idle. It ended after exactly 10 s, and no strategy traded meanwhile.

**Cause.** `Lateness` compares each delay with the least that it has seen, and resigns itself to a longer one after 10 s. It measured by the handler's idea of the venue's time. That is tied to what the gateway last told, so it lags while the gateway or the handler stands still.
One message read in such a moment has a negative delay, and every later one then looks late. This is reasoned from the 10 s and the code. The run logged no delays.

**Options.** The monotonic clock alone never lags, but the fault model lets it run 10% fast. Waiting until a new least has lasted would need another timer, and a stall can outlast it.
Making `TickRecorder.presentNs` keep up would need no second clock. But it also caps each tick's time, and its lag is what stops a wrong local clock from dating ticks in the future.

**Fix.** Data is late only if it is late by both clocks.

**Test.** `LatenessTest`.
